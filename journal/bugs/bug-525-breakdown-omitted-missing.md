# Bug 525: a breakdown left out `missing`

Found by a model that wrote none of the code.

**How it showed.** A key with events only in minutes without the sum had no `types`, unlike in `/v1/counts`.

**Cause.** Each key was put together from its own rows alone.

**Fix.** The schedule says which types the range sums. They travel as rows of zeros, so no message changes.

**What failed.** The first version took them from the other keys' rows. That fails if the summed minutes have no event of the type.

**Cost.** One more row for each summed type and partition.

**Test.** `tests/measures/test_replayed_sums.py`
