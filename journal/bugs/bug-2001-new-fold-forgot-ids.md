# Bug 2001: a fold that was built around a closing forgot a million ids

**Fixed.** Found by a model that wrote none of the code.

## How it showed

A spread partition returned to one log just before a closing, so its followers built new folds. The leader died before anyone had fetched that minute's run.
One closing later the new leader counted resends again: a fresh answer had 1,800,000 events for 1,700,000. Exact counts stayed right.

## Cause

A run replaced the tables of its own generations. That assumes that a table's ids are all in that run, or in an earlier run *that the fold has*.
A new fold puts all unsealed ids into the generation in which it is built, which can be later than their own. It could not get their run, went on to the next one, and dropped the table with the only copy.

## Fix

A fold notes each run that it has passed, before it adopts any. Until a run arrives or expires, every table that existed when it was noted stays.
No later table can be the only one with its ids.

| Other option | Why not |
|---|---|
| Give restored ids their true generation | The archive doesn't say between which closings a record arrived. A stripe also builds its fold across several closings. |
| Compare positions in place of generations | A stripe's fold knows its own log's positions, and its runs have the home's. |
| Adopt no run after one that is lacking | One lost run would keep about 17 generations in memory. |
| Read a lacking run's ids from the archive, in a working fold | It needs a thread beside the live one, and the archive's files, just after a failure. |

## Cost

While a run is lacking, one more generation stays in memory: 29 bytes for each id of a minute, for as long as that run matters.

## Tests

`test_a_new_fold_forgets_no_id_whichever_runs_it_gets` in `tests/slowpath/test_runs.py` builds a fold between each closing and its run, and loses runs at random. 10 of its 12 seeds fail without the fix.
The test after it bounds the memory.
