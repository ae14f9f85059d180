# "New replay" lifted past blocks without listing them

**Found by** a model that tested the web pages in Chromium. A publisher was blocked with a replay, and later unblocked for new
traffic only. A new replay then listed one added user, and would have billed 2,500 blocked clicks again. Undo rows had the same gap.

**Cause.** A row compared an epoch only with the one in force, but whole rules replace those of every replayed minute.

**Fix.** Until a replay is activated, its description has `past_changes` (`epochs/differences.py`). It pairs the rules that each
partition's minutes have with those that they would get, by the code that an undo uses, and leaves out what the row already says.

**Options.** The page could have compared with each epoch whose span overlaps the replay. That is wrong after an undo or an edit,
whose minutes don't have the epoch's own rules. Storing the difference in the order would keep it after activation, but staging
would then need every leader, and replays that are already staged would lack it.

**Test.** `tests/dashboard/test_epoch_rows.py`: whole rules, an undo, and an edit, which lifts nothing.

**Cost.** Each gateway asks every leader once for each staged replay. While one is away, reading the epochs can wait 3 s more,
and the row says that the difference is not known. A list that is a file shows only as replaced, with its sizes.
