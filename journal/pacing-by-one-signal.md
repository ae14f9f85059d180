# Background work and the one signal of overload

**Problem.** The pacer had its own ideas of overload: its timer's lag, a partition's pressure, and a delay of half a second.
Spot checks had another, the time spent waiting for a core. All four are gone, and `Overload.level` takes their place. The
budget of bytes stays, since the signal doesn't see the disk.

**Pausing wholly at the first level failed.** Three 4-core machines at 600,000 events/s are near their limit, and fresh
within about a second. Four runs replayed 343,157, 711, 174 and 9 events a second, where the previous release did 1.8 million.
Beside busy dashboards it was 126,000 against 920,000. So the pause now leaves one tick in four, at idle priority and within
the budget, until events are refused. Joined tasks, which were [removed](cost-of-files.md) at the same time, may have had a
part in it. The cure was not measured on those machines.

## Steps on spare cores

On those machines, nodes waited for a core half the time. A step at nice 5 still gets a quarter of a shared core, and Linux
doesn't wake live work on a core that runs one, as it does under `SCHED_IDLE`. But an idle step can starve, and only a
privileged process may leave that policy.

| Option | Verdict |
|---|---|
| Two step workers, one idle | The worker holds the fold, so the other would have to rebuild it. |
| Pieces of a step on an idle thread | A starved piece would hold up a closing for many seconds. |
| The node sets `SCHED_IDLE`, and lifts it after 2 s or once a closing is near or a backlog waits | Chosen. A node that lacks the right, which it tries on a new worker, leaves steps at nice 5. |

Two runs of each, in turn, on those machines:

| | Spare cores first | Nice 5 |
|---|---|---|
| Mean wait for a commit, ms | 37; 46 | 59; 51 |
| Freshness p99, ms | 819; 1,377 | 3,490; 1,174 |
| Closed to exact p99, s | Not recorded; 4.5 | 4.1; 3.7 |

Commits were quicker in both pairs. The rest is within the noise.
