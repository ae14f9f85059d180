# Bug 2275: a test cluster's events followed a queue into production, at its next loss

**Fixed.** Found by a model that wrote none of the code, which tried the fix of bug 2017.

**How it showed.** A queue had 100 pending clicks of a test cluster, and was then used with production, which rightly got none. Production then lost one click, and the sender resent 102.

**Cause.** Kept events are resent by the span, and one span held the events of both clusters.

**Fix.** A mark of another cluster begins a new span.

**Cost.** None. Spans that have given up their events may still be joined, so the report of a later loss can name too many.

**Test.** `test_a_loss_brings_a_cluster_no_events_of_another` in `tests/client/test_resending.py`.
