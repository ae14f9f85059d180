# A rates file that was refused was half set

**Found by** a model that tested billing. A row with a date before retention, or a new currency for an invoiced period, failed
after the file's other rows had been set.

**Cause.** The command checked what it could see. Only the leader knows the floor and the invoices.

**Fix.** Every advertiser's edits go to its leader as a dry run first. An invoice or an outage between check and write can
still fail one advertiser; the command names it and exits with 1. The design, and what else was tried, is in [bug
34](bug-034-edits-of-rates.md).

**Test.** `test_a_file_that_one_advertiser_refuses_sets_nobody` in `tests/cli/test_rates.py`.
