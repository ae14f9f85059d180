# Bug 866: a restarted node stopped, since a new fold read a replaced log

- **Found by:** `test_the_sample_outlasts_a_crash`, once.
- **How it showed:** a node stopped within a second of its restart, with "no entry of partition 2 (7, 9] ends at 0".
- **Cause,** from its traceback and the code: the leader's checkpoint had replaced its log. The partition cancels the fold's rebuild only in its next turn, and the rebuild ran first.
- **Fix:** the rebuild ends if the log begins after its state.
- **Cost:** none.
- **Test:** `tests/timeline/test_replaced_log.py`. The race itself was not provoked on real nodes.
