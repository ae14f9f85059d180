# Bug 481: one sick leader stopped a spread partition's rounds

**Found by** a model that read the code, and shown in the simulators. In both cases every log had its quorum, and another replica could have done the work.

| Case | Before | Now |
|---|---|---|
| A stripe's leader can't report, as when its worker for custom rules won't start or it can't fetch a list | The partition was stale until a closing had been stuck for 3 minutes. | It gives way after 5 s of failures, whatever their cause. |
| A home's leader reaches no replica of a stripe | The partition was stale for as long as the cut lasted. | It gives way 3 minutes after a closing falls due. |

**Cause.** A home gives way when screening fails, and a stripe had no such rule. And a leader counted as stuck only while the log had a closing, which a spread partition logs
after all stripes have answered. The complaint of [bug 142](bug-142-leader-that-no-gateway-reaches.md) needs two replicas that can be reached.

We kept the 3 minutes. A home can't tell a cut from a stripe that has lost its quorum, and a handover doesn't help with that.

The tests are in `tests/simulator/test_stuck_rounds.py` and `tests/simulator/fleet/test_cut_home.py`.
