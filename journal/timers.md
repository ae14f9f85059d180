# What a node's timers cost

**Problem.** The ledger gives the control plane and timers 400 to 450 ns an event, against a budget of 120. At the standard load on six nodes, that budget
is 8 ms a second for each node.

## Every periodic wake-up

Three nodes and three partitions at a fifth of the standard load, without a replay. Each step of each task was timed by its thread's CPU clock, which adds about
20 µs to it. Figures are for one node, which leads one partition.

| What | A second | ms a second | What needs it |
|---|---|---|---|
| The pulse's tick and ping; its answers come on top | 10 | 3.2 | Finding a slow or cut-off machine |
| A leader's seven polled duties | 29 | 2.7 | Steps, rules and replays |
| The witness: its loop, and SQLite's thread | 2 | 2.6 | Exposing disks that went back together |
| Checking in | 2.2 | 1.9 | The roster |
| Other threads: the secret's file, usage, the mirror | 13 | 1.6 | |
| The pacer | 10 | 1.0 | Background work |
| The file replicator's five loops | 10 | 0.9 | |
| The coordinator, divided among three nodes | 4 | 1.0 | |
| The replicas' timer, without their polls | 10 | 0.7 | Heartbeats and takeovers |
| Sweeping connections; briefing serving processes | 1; 2 | 0.7; 0.6 | |
| Health; free disk; usage and speed; runs of ids; the secret | 4; 1; 1; 4; 2 | 0.6; 0.5; 0.5; 0.3; 0.3 | |
| The supervisor, divided among three nodes | 1.3 | 0.6 | |

That is about 20 ms a second, and nothing in it is large. A step that does nothing costs 70 to 120 µs, because its code has left the caches. With replays, the
ledger's row also holds each order's commit and every node's save of its mirror, about 130 ns an event.

## Two designs

Idle clusters of three nodes side by side, for 25 s. Each node's main thread, with its heartbeats:

| Design | Wake-ups a second | ms a second |
|---|---|---|
| Before | 75 | 33.0 |
| Duties that wait for orders wake when the view changes, and otherwise every 2 s (`experiments/woken_duties.patch`) | 77 | 32.2 |
| **All slower loops share every second tick: kept** | 43 | 26.3 |

`until_tick` had put timers on a grid of 50 ms, so a loop of 100 ms took odd or even ticks by chance, and the node woke on both. The witness, the replicator and three other
loops were on no grid. No period got longer, so failures are detected as soon as before.

With 60,000 events/s on such clusters, twice, a node's wake-ups went from 158 and 156 a second to 143 and 142. Its main thread took 3.9 and 1.6 ms a second less,
which would be 25 to 60 ns an event at the standard load.

The first design removed 15 steps a second and no wake-up, since those steps had shared theirs. A step costs little once the process is awake.

**The budget is missed.** The pulse, the check-ins and the witness alone take it up, and doing them less often would find failures later.

Leaving out the `PRAGMA` before each of SQLite's writes saved nothing: 775 and 831 µs for a witness, against 801 and 840.
