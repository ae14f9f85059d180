# Counts that an accepted loss left too low had no mark

**Found by** a model that tested billing, from a caveat in the docs. With a day's archives and blocks given up, 100 saved clicks
were served as an exact zero, and invoiced at 0.00 like any other day.

**Cause.** The timeline remembered which archives were given up, but not whether their counts had survived. That was erased by
the backfill that counted what was left.

**Fix.** `Timeline.incomplete` keeps the minutes that had no counts and could not be wholly recounted, and those whose waiting
events will never be counted. Their windows have `"incomplete": true`, and an invoice stores the ranges that it bills or adjusts.
The list outlasts retention, since uninvoiced days do. Marking every minute around a given-up archive needed no new state, but
most of those keep their right counts.

Giving up waiting events changes no count, so it raised no window's version, and readers that follow changes would have missed
the mark. It is now an `amendment`, which the simulator's test of that case expects in place of `close`.

**Tests.** `tests/billing/test_accepted_loss.py`, and four stories in `tests/simulator/test_lost_files.py`.

**Exports.** CSV, JSON and Parquet get a last column, `incomplete`, only if a window needs it. A column in every file would have
broken each table that the documented SQL had made, for a mark that almost nobody will see. A file's header is written before its
windows are known, so the export begins again at the first such window. For that, output for a pipe is held back until it is
complete, which costs room in `TMPDIR` past 64 MiB. The test is `test_exports_are_marked_after_an_accepted_loss`.

**What can't be fixed.** The mark covers all advertisers of the partition, as the lost file's are unknown. A loss that an earlier
release has already backfilled left no trace of whether counts survived, and stays unmarked.
