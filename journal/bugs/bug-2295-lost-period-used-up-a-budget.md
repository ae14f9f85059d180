# Bug 2295: a period with lost events put its whole difference on a budget that began within it

**Fixed.** Found by a model that wrote none of the code, in the budgets' part of the fix of bug 2031. No release has it.

**How it showed.** A total budget of 500 began on day 8 of an invoiced period, which then lost one click. With 900.00 billed before the budget, the next invoice was 0.00 for 400.00.
With late clicks from before the budget, 800.00 was billed under it.

**Cause.** What such a period was billed, less what it costs now, goes to the budgets of its last minute. But the present cost was added up only from two days before the first budget, and a difference from before the budget could free it.

**Fix.** The cost is added up from the period's start. A budget that began within the period is never freed, and takes every campaign's loss.

**What remains.** Nothing says in which minutes events were lost. So such a budget is also charged for a loss from before it, and for the period's expired minutes from before it. That errs towards the advertiser. `tests/known_bugs/test_2295_budget_charged_for_an_earlier_loss.py` shows it.

**Cost.** More minutes are read for an invoice, only while some period stays as billed.

**Test.** `test_a_budget_that_began_within_such_a_period_is_used_only_by_its_own_minutes` in `tests/billing/test_budgets_after_a_loss.py`.
