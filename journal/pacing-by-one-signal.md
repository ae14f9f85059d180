# Background work and the one signal of overload

**Problem.** The pacer had its own ideas of overload: its timer's lag, a partition's pressure, and a delay of half a second.
Spot checks had another, the time spent waiting for a core. All four are gone, and `Overload.level` takes their place. The
budget of bytes stays, since the signal doesn't see the disk.

**Pausing wholly at the first level failed.** Three 4-core machines at 600,000 events/s are near their limit, and fresh
within about a second. Four runs replayed 343,157, 711, 174 and 9 events a second, where the previous release did 1.8 million.
Beside busy dashboards it was 126,000 against 920,000. So the pause now leaves one tick in four, at idle priority and within
the budget, until events are refused. Joined tasks, which were [removed](cost-of-files.md) at the same time, may have had a
part in it. The cure was not measured on those machines.

## Pausing while the queue stands

**The quarter failed too.** Those machines then replayed 0.4 to 1.7 million events a second, against 0.2.0's 3.2 to 3.5, and a
replay went on while reads were shed. The cause is how the level moves: it climbs to the top in 0.6 s and takes 3 s to come
down, so the pause mostly fell in time when nothing was waiting. A log of the pacer's ticks showed it:

| Share of the time | No level | A level, nothing waiting | A level, and a standing queue |
|---|---|---|---|
| Three nodes on two cores at 208,000 events/s | 65% | 28% | 6% |
| Three nodes on three cores at 120,000, with 45 busy loops for 0.8 s of every 3 | 26% | 64% | 9% |

Now a replay pauses wholly from the first level on, but only while live work waits. The level rises only while it waits, so
nothing else is shed until pausing has failed. An overloaded leader no longer pauses helpers on other machines, which have
their own signal. That part was not measured: each node here counts as a machine.

One run each, in turn, on a busy machine:

| | While the queue stands | A quarter of the time | 0.2.0 |
|---|---|---|---|
| Bursts: events replayed a second | 789,000 | 136,000 | 130,000 |
| Bursts: freshness p99; refused | 1.1 s; 2.1% | 1.0 s; 0.7% | 3.5 s; 13% |
| Two cores: events replayed a second | 759,000 | 950,000 | 113,000 |
| Two cores: the replay's cores; all others' | 0.15; 1.78 | 0.16; 1.69 | 0.05; 1.90 |
| Two cores: freshness p99 | 0.8 s | 0.5 s | 1.0 s |

On two cores both designs took all that was left, so those runs don't tell them apart. Freshness was worse with the new rule in
both pairs. Single runs here differ by more than that, so it is neither shown nor ruled out. **The three 4-core machines were not run again.**

| Option | Verdict |
|---|---|
| Also pause while the level is at reads or above | Stricter, but by the log it would pause 22% and 46% of the time, for the most part with nothing waiting. |
| Go on under a standing queue while `/proc/stat` shows an idle core | Not built. A container's quota looks like idle cores, and a sibling thread does too. So a node whose queue never ends replays nothing. |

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
