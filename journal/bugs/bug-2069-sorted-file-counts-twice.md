# Bug 2069: a sorted file counted twice under another zone

- **Found by:** a model that wrote none of the code.
- **How it showed:** 100 clicks counted as 200 after the file was sorted and imported with another `--tz`.
- **Cause:** the cluster knew a file by the cells of its first row.
- **Fix:** with `--tz` or `--shift`, it also knows the file by the row with the least id: that id, its advertiser, type and campaign, and the minute as written. Without the minute, each day's report that begins with id 1 would be refused.
- **Cost:** such a file is read twice, and takes two of a partition's 10,000 notes. [The decision](../one-reader-for-each-value.md) has the figures.
- **Test:** `test_a_file_is_recognized_when_it_is_sorted_and_saved_again` in `tests/loading/test_repeated_ids.py`.
- **What remains:** a sorted file is not recognized from a pipe, under a `--time-format` that swaps day and month, without its least id, or if 0.7.0 imported it.
