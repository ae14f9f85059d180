# Bug 2010: after a return to snapshots, lost events' marks say `kept`

- **Found by** a model that wrote none of the code.
- **How it showed.** On a spread partition, 400 to 800 of 1,200 saved events stayed lost, and no sender resent or reported them.
- **Cause.** Two histories differed only by a pause in log time. A stripe's time stands still until its first round, so it acknowledged events in both under one run.
- **Fix.** From level 8, a leader logs a random name before its first events. See [named histories](../named-histories.md), which also has the cost.
- **Test.** `test_exactly_the_claims_of_a_discarded_history_are_lost` and `test_when_a_leader_begins_a_history` in `tests/timeline/test_histories.py`.
- **What remains.** Marks from before level 8 are still judged by pauses. Machines that return to snapshots of their memory keep the name until a clock jumps.
