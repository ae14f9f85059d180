# One replay blocked all of an advertiser's later invoices

**Found by** a model that tested billing. With 25,000 campaigns and 12 weekly invoices, a replay of all those weeks made
every further invoice 422, even for one empty minute. `issue --all` stopped there and named nobody.

**Cause.** The limit of 32 MiB counted the adjustments, which no choice of period makes fewer. The command took any 422 for a
fault of its own arguments.

**Fix.** The limit is on an invoice's own lines. Adjustments have 32 MiB of their own, and those beyond it go first on invoices
that only adjust, which old currencies already had. One period's adjustment is never cut, because verifying compares it with a
recount of the whole period. Dropping the limit for adjustments was simpler, but left an invoice without any bound.

An old currency used to get one such invoice in each run, so that a trickle of late events couldn't put off the period's own.
That would have left all but the first batch for the next month, so it is now once for each period.

`issue --all` checks its period first, and then lists a 422 as that advertiser's failure.

**Tests.** `tests/billing/test_adjustments.py`.

**Cost.** `other_currencies` may name invoices in the invoice's own currency.
