# Bug 1811: the coordinator moves leaders under a steady load

**Fixed in 0.8.0.** Each move took under 40 ms, and freshness stayed under 0.35 s. But the target is no handover after the first minute.

**Seen** with `benchmarks.noisy --nodes 4`, on eight virtual cores of a Xeon whose other cores did other work. No leader handed over for lost time. All these were the coordinator's plans:

| Load | Seconds | Changes of leader | Replicas moved |
|---|---|---|---|
| 300,000 events/s, no noise | 240 | 5, within 21 s; one log went there and back | 1 |
| The same, with the coordinator's figures logged | 150 | 0 | 0 |
| 120,000, all four stopped half the time | 120 | 1 | 1 |

**Cause, inferred.** In the second run the logs' loads were steady to 2%, but each node's probe of [its machine's speed](../machine-speed.md) drifted between 180 and 260 µs, as virtual cores that share real ones do.
That reached the 20% which is tolerated, and a handicap has no hysteresis. The figures of the other two runs were not logged. In both, the moves began about 20 s after the replay had ended.

**Fix.** The probe and the handicaps are deleted: see [one decider for leaders](../one-decider-for-leaders.md).

**Test.** `test_no_leader_moves_under_a_steady_load_while_the_machines_speeds_drift` lets one machine's probe drift that far in the simulated fleet. Without the fix a leader moves, which supports the inferred cause.
