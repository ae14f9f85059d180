# Bug 543: views on a spread partition caused elections with no fault

**Who found it.** A model that wrote none of the code.

**How it showed.** On 0.5.0, with four views on a spread partition, all three nodes stopped for seconds at each checkpoint or change of rules.

**Cause.** Each replica exported the stripes' counts on its loop. The fix of [bug 393](bug-393-new-view-of-many-campaigns.md) had ended that,
and both of the finder's scripts held before any change here. So I went through every place that handles open counts on a loop.

| Place | Found | Now |
|---|---|---|
| Checkpoints | The sum was copied three times, and written again with each head of the log. | At most 8 MiB ([bug 542](bug-542-a-large-checkpoint-crashed-leaders.md)) |
| A worker's reply to a merge or a recount of stripes | With 400 MB, turns of 452 and 291 ms. The leader was replaced every 15 s, and the recount never ended. | It crosses in parts. |
| `Recounted` records | 32,768 rows with long keys took up to 240 ms. | Also at most 3 MiB |
| A worker's reply to a recount of one log | One table, by reading | It crosses in slices. |
| An order's `notice` | All open minutes in one turn, by reading | One minute at a time |
| Streams and reads of a view | Up to 475 ms | [Bug 541](bug-541-a-stream-of-a-view-deposed-leaders.md) |
| `Gathered` records | Up to 164 ms. They are kept near 2 MiB. | Unchanged |
| Spend, breakdowns and a closing's digest | At most one minute in a turn | Unchanged |

**Wrong guess.** I expected the scripts to fail. The workers' replies showed only under the larger views of bug 542.

**Cost.** A reply of over 16 MiB is pickled twice, in its worker. That was not measured.

**Before `finish-upgrade`.** A checkpoint must be one that 0.5.0 reads, with the sum as one table, so that export remains until level 6.

**Tests.** `tests/timeline/test_many_rows.py` and `tests/simulator/test_many_rows.py`.
