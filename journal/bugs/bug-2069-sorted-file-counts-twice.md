# Bug 2069: a sorted file counted twice under another zone

- **Found by:** a model that wrote none of the code.
- **How it showed:** 100 clicks counted as 200 after the file was sorted and imported with another `--tz`.
- **Cause:** the cluster knew a file by the cells of its first row.
- **Fix:** with `--tz` or `--shift`, it also knows the file by the row with the least id: that id, its advertiser, type and campaign, and the minute as written. Without the minute, each day's report that begins with id 1 would be refused.
- **Cost:** such a file is read twice, and takes two of a partition's 10,000 notes. [The decision](../one-reader-for-each-value.md) has the figures.
- **Test:** `test_a_file_is_recognized_when_it_is_sorted_and_saved_again` in `tests/loading/test_repeated_ids.py`.
- **What remains:** a sorted file is not recognized without its least id, or if 0.7.0 imported it. From a pipe, the parts before the one with the least id count twice, and then the import stops.

## Pipes, and swapped days and months

- **Fix:** a pipe's least row so far is checked and noted before each part is sent. Under a pattern with `%d` and `%m`, the least row is also noted by its date's digits as they are written, with their order.
  A key that ignored the order would be simpler, but would refuse the same file saved again in the other order, and the report of 4 March after that of 3 April.
- **Cost:** a third note for such a file, and one more whenever a pipe's least id falls.
- **Test:** `test_a_sorted_file_is_recognized_in_a_pipe` and `test_a_sorted_file_is_recognized_when_its_day_and_month_are_swapped` in `tests/loading/test_repeated_ids.py`.

## Why the rest stays

Any fixed number of noted rows misses a file that lacks them. Only all ids would do, and the log has those by time. `--tz` can move a row by 26 hours either way, and `--shift` by any amount.
So each import would read at least 52 hours of an advertiser's log, however few rows it has. Nor would a match prove anything, since daily reports begin with id 1 again.

A pipe could be read to its end first, but then `tail -f` with `--tz` would never send anything.
