# A receipt got 409 after a second restore

**Found by** a model that tested the operator's tools.

**Cause.** A cluster knew only the one cluster that it was restored from.

**Fix.** The manifest and the record of a restore carry all earlier ones, up to 1,000. The timeline already carries each
restore's lost positions, so a receipt that an earlier backup didn't cover is still refused.

**Test.** `test_a_receipt_outlasts_two_restores` in `tests/backup/test_long_histories.py`.
