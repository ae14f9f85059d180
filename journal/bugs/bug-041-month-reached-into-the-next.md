# A month reached into the next

**Found by** a model that tested billing. With December billed in two parts, November got a false 409, or the invoice of
December's first part.

**Cause.** A month ended where the invoice labelled as the next month began, and that label is on the last part.

**Fix.** A month ends at a neighbour only within the reach of its zones. See [bug 40](bug-040-months-meet.md).

**Test.** `test_a_month_ends_before_the_first_part_of_the_next` and the seeded test in `tests/billing/test_months.py`.
