# Fresh near capacity

**Problem.** 0.7.0 was 2 to 2.5 s behind at 1.6 million events/s on 32 cores, with half of them idle. 24 machines were never fresh at 4 million.
A sender has one request in flight and one due every 250 ms. So a load is carried only while *requests for each batch × response time* stays under 250 ms, and the controls of load added to both.

**Result.** Near capacity the controls refuse fewer events and move fewer leaders, and more is saved of one large advertiser's load. No gain in freshness is shown. **Both targets of 0.5 s are still missed.** The last section says what stands in the way.
The other parts of this work are [one decider for leaders](one-decider-for-leaders.md), [cheap late events](cheap-late-events.md) and [reused log files](reused-log-files.md), which lost.

## The instruments

`benchmarks.noisy` now prints refusals by cause, requests for each batch, and the megabytes that the disk reads and discards. `--profile` gives [the tables](where-the-time-goes.md) on one machine, and `--delay` holds back every leader's answer.

## Where the time goes on 32 cores

The load is 1.6 million events/s on twelve nodes of family 25, with half of them in one advertiser. The phases are from 0.7.0's three runs, and each cell has the quietest run and then the two others.

| | The limit | Typical, ms | Slowest 1%, ms |
|---|---|---|---|
| Waiting for the gateway's turn | 0 | 25, by design | 50 |
| In its sockets, beyond that | 0 | 7; 9, 10 | 43; 57, 57 |
| To the leader and back | 0.2 | 8; 13, 14 | 43; 79, 68 |
| In the leader, mostly for other gateways | 0 | 14; 17, 17 | 47; 73, 60 |
| **The commit** | 2, for two syncs | 20; 47, 42 | **231; 400, 420** |
| The fold | 1 | 1; 2, 2 | 8; 14, 10 |
| Acknowledgement | 3 | 110; 1,522, 214 | 436; 3,525, 1,649 |
| Freshness | | 185; 1,553, 292 | 631; 3,669, 1,916 |

The loops ran for 35 to 86% of the time, and lost 6 to 27%, though 7 to 13 cores were idle on average. All nodes act at the same tick, so the cores are short at that moment.

**The worst seconds are the disk's.** Twelve nodes write 350 to 670 MB/s to one virtual disk. In the quietest run, freshness was mostly 0.26 to 0.42 s while the longest sync took under 15 ms.
It reached 0.8 to 0.96 s in each of the four stretches of 5 s that had a sync of 90 ms or more. Stalls came 5 to 10 s after the closing in every run, and otherwise at no fixed moment.
The closing itself, the replay's switch and the generator did not show in that run. The generator was 0.06 to 0.7 s late in the six runs of that series.

## Each change's own gain

The first rows are from six nodes on 18 cores of family 26, at 750,000 events/s with half in one advertiser and three partitions. Other work used the other cores, and the loops ran for 73% of the time. Each ran once, with the profiler.

| Code | Saved, thousands/s | Refused, % | Requests for each batch | Freshness p99, s | Withheld, CPU-seconds |
|---|---|---|---|---|---|
| 0.7.0 | 672 | 2.2 | 1.065 | 7.9 | 51 |
| 1. Turns never double | 709 | 1.9 | 1.055 | 5.1 | 37 |
| 2. Mixed requests are no surge | 741 | 0.001 | 1.000 | 1.6 | 2 |

1. **Overload doubles the turn only in a cluster of at most six leaders.** The level of overload rises whenever timers are 25 ms late twice in a row, and a loop that is 70% busy does that. That row had the rule off for small clusters too, and its gain is within the noise.
2. **A request is part of a surge from nine tenths in one partition,** where it was three quarters. If a partition has two thirds of the events, 8% of all mixed requests pass three quarters by chance. Their resends then had nothing else, and were refused again.
   At nine tenths it is 0.001%. Nobody had suspected this, and it caused nearly all refusals in these runs.
3. **A log takes twice its credit before the first refusal.** From then on the credit binds, until nothing has been refused for 2.5 s. A mere cut of credit also used to move all decoding onto the loop, and now only a refusal does.
   With changes 1 and 2, the 32-core load refused 249,149, 207,411 and 0 events for credit. With this one too it refused none in the five runs that stayed within 5 s, of a later series at 1.5 million. In the model, commits of 0.5 s save 100% in place of 32% ([bug 1671](bugs/bug-1671-credit-follows-slow-commits.md)).
4. **A stream that lacks a spread partition's last round doesn't wait long for the next.** On busy loops a round took 217 ms, and streams waited 150 ms only to miss its end. On a virtual clock, the longest delay after a round fell from 205 ms to 155.
   On real nodes that switched every 3 s, the change in freshness was +1 ± 5%, so **no gain shows.** A round that is overdue also begins without its rest of 13 ms.

### All of them together, on 32 cores

The versions ran in turn on family 25, and every count was right. The new code still had the [reuse of log files](reused-log-files.md), which was then taken out.

| Load | | 0.7.0 | Now |
|---|---|---|---|
| 1.6 million, half in one advertiser | Freshness p99, s | 5.8, 1.2, 13.6 | 0.73, 2.5, 2.4 |
| | Saved, % | 92, 99.6, 84 | 99.9, 97.6, 97.6 |
| | Refused, % | 0.8, 0.3, 1.4 | 0, 0, 0 |
| | Changes of leader | 4, 0, 7 | 0, 0, 0 |
| | Withheld, CPU-seconds | 44, 11, 128 | 10, 2, 5 |
| The same, with changes 1 and 2 alone | Freshness p99, s | 3.7, 0.63, 1.9 | 3.3, 4.9, 1.8 |
| Two slow nodes of twelve | Freshness p99, s | 3.2, 1.4, 1.3 | 1.8, 1.8, 3.7 |

The host withheld much more from 0.7.0's two bad runs, so **these runs don't show that freshness improved.** They do show that refusals and handovers have gone.
With slow nodes there is no gain. A slowed node's leaders left in about 0.8 s, and once in 6.3 s, while the disk stalled for 74 to 232 ms.

### Why not hold, and why no measured base

The plan was to hold a part in the gateway for 0.5 s, and to judge credit against a measured base. Neither was built.

- A held part waits as long as one that is sent. Holding only keeps it refusable, but then its neighbours' events must be split off in the middle of an ordered queue. Senders with one request in flight can't pass twice the credit unless the log has lost two thirds of its speed, so a bound does as well.
- Only a cut tells a slow commit from a queue, and a leader that slows gradually looks the same. A base that is learned so would creep upwards in every real overload. So bug 1671 stays for commits of over 0.6 s, and bug 1585 is untouched.

## What gained nothing

A turn passes about thirteen iterations of busy loops, so I expected fewer of them to save 25 ms. [Four levers](../experiments/fewer_loop_iterations.patch) were drawn anew every 0.6 s on those six nodes, for 195 periods.

| Lever | The last log's wait, of 114 ms |
|---|---|
| Pump at once after a sync or the gathering's timer | -0.4 ± 3.5% |
| Send and sync before folding | -4.9 ± 3.4% |
| No gathering of syncs | -0.2 ± 3.4% |
| Half the gathering of gateways | +2.5 ± 3.5% |

A busy loop has the same work ahead of a message, however that is cut into iterations. The second lever is the only one worth a longer trial.

**Keeping a machine's senders on one node was not built.** On 24 machines, leaders have already sent away nearly all their senders: ingest took 1 to 2% of their loops, and 19% of the others'.
So 34 gateways could become 24, which is 30% fewer messages of turns, and not half. I estimate that at 3% of the cluster's CPU.

## The questions for separate machines

On 32 cores all nodes share one disk, and its stalls make the worst seconds. So only separate machines can answer these:

1. With one decider for leaders, short turns and cheap late events, do 24 machines keep 4 million events/s fresh, half in one advertiser? If not, why is the last log last?
2. What do they carry of the Zipf load, and how soon is a step of 2.5 million on one campaign fresh?
3. How long does one frozen machine of six delay the standard load?

That took 24 machines of four cores, and 22 for 0.7.0's generator. They were of **family 25,** which is slower than those of 0.7.0's published runs. The versions ran in turn, by [the earlier method](where-the-time-goes.md#method).

### The table at full size

Half of the events are one advertiser's. At 3 million the load meets six partitions cold. At 4 million the largest was spread over nine logs by hand, to see the steady state.
Those two runs have no score: the generator that waits for the replay had not finished, so they have the figures of the other 21, and the counts were not checked.

| | The limit | 3 million: 0.7.0 | Now | 4 million: 0.7.0 | Now |
|---|---|---|---|---|---|
| Saved, % | | 99.9 | 100 | **76** | **98.6** |
| Freshness, typical; slowest 1%, s | 0.007 | 0.18; 1.12 | 0.18; 0.82 | 7.9 to 47 by 10 s | 1.3 to 3.0 by 10 s, and 13 in the last |
| Acknowledgement, likewise, s | 0.007 | 0.15; 0.43 | 0.14; 0.46 | 14; 20 | 0.68; 2.8 |
| Refused, % | | 0.003 | 0 | 2.0 | 0.001 |
| Changes of leader, in the whole run | | 17 or more | 2 | 27 | 6 |
| Logs had answered: half; 90%; the last, mean ms | 5 | 49; 71; 111 | 51; 69; 107 | 64; 115; 224 | 76; 117; 174 |
| Typical ms: to the leader and back; in it; the commit | 2; 0; 2.6 | | 13; 20; 19 | | 19; 20; 26 |
| Cores: computing; kernel; disk; withheld; idle, % | | 3 withheld, 33 idle | 31; 28; 1; 4; 36 | 6 withheld, 33 idle | 35; 30; 1; 3; 31 |
| The most withheld from one machine, % | | 11 | 14 | **55** | 15 |
| The tail, %: no free core on the leader's machine | | | 26 | | 41 |
| A full loop | | | 36 | | 44 |
| Waiting for followers or gateways | | | 31 | | 15 |
| A slower machine | | | 6 | | 0 |

One machine was far slower in 0.7.0's run at 4 million, so that pair favours the new code. An earlier run of 0.7.0, with eight logs, saved 87% and went from 1.1 s to 16.
In the new code's run, three queries timed out and 38 streams broke in the last seconds, while the largest partition's home could not keep up with its rounds. I did not trace that.

### The same loads again

These ran in turn, in the order of the rows, with half of the events in one advertiser. At 4 million, a run without a score had not settled before the check.

| Load | Code | Saved, % | Refused, % | Freshness p99, s | Counts | Replay, million events/s |
|---|---|---|---|---|---|---|
| 3 million, cold | 0.7.0 | | | 0.50 | | |
| | Now | | | 0.36 to 1.1 by 10 s | No score: the replay began too late to switch | |
| Again | 0.7.0 | 99.6 | 0.0002 | 0.98 | Right | 17.7 |
| | Now | 100 | 0.0001 | 1.20, and 7.2 in the largest's worst 10 s | Right | 16.5 |
| 4 million, on nine logs | 0.7.0 | 90 | 1.6 | 0.5 to 1.2 for 40 s, and then 16 | No score | 7.3 |
| | Now | 95 | 0.07 | 6.5, and typically 1.0 | Right | 9.1 |
| 4 million, cold | Now | 93 | 0.6 | 15 to 57 by 10 s | No score | 4.9 |
| | 0.7.0 | 76 | 0.4 | 9 to 66 by 10 s | No score | 6.6 |

So **at 3 million the new code is no fresher,** and was worse in two pairs of three. At 4 million it saved more in all three pairs, and neither version is fresh.
In two earlier pairs its replay had half of 0.7.0's rate: 5.2 against 10.6 and 12.3 against 25.5 million events/s. These pairs don't repeat that, and I did not trace it.

### What those machines showed of the new controls

The first form of spreading by what waits did far worse than 0.7.0, and only separate machines showed it.

| Form | Load | What happened |
|---|---|---|
| A queue gives logs for eight times the load | The import that seeds the history | 16 logs, and the import took 54 s in place of 11 |
| The same | 3 million | 15 logs. The last log's mean was 198 ms, and the senders were 20 s behind. |
| Three times the load, and no import's queue | 3 million | 8 logs, and then 13, since a backlog that drains keeps its queue. Over 40 changes of leader, mostly for short waits for a core. |
| The same | 4 million, cold | 74% saved |
| **No more logs for a draining backlog, and only long waits count** | 3 million | The table above. It also has the cheap late events, so the gain is shared. |

0.7.0 spreads during that import too. I first missed that, and compared a cold cluster with one that had met the load on eight logs (0.84 s). The later runs seed only 500,000 events.

### The other loads

| Load | 0.7.0 | Now |
|---|---|---|
| 4 million, Zipf, cold: saved | 79%, with 80 changes of leader. All six partitions were spread within 62 s. | 74%, with 11. **That took 145 s,** since a rise makes the next ones wait. |
| 2.5 million on one campaign, on top of a million: until it is fresh | Not in 50 s | Not in 50 s |
| The same: other partitions' worst 10 s | 4.1 s | 1.1 s |
| The same: logs | 5 after 3 s, which it had decided before the step, and 15 after 32 s | 6 after 15 s, and 19 after 78 s |
| One of six machines frozen, at the standard load: the worst second | 10.8, 10.8, 4.3, 10.9 s | 10.7, 10.8, 10.7, 5.4 s |
| The same: the second after that | 2.6, 2.5, 2.3, 3.2 s | 2.3, 2.9, 3.6, 2.2 s |
| The same: from 10 s on | 0.64, 0.52, 0.31, 0.87 s | 0.45, 0.51, 1.34, 0.26 s |

The first two loads had not settled before the check, and have no score. In the frozen runs every count was right. Those ran as four clusters at once, which then swapped versions.

## The history check

A model that wrote none of the code attacked the late events, the shared receipts and the reused log files on real nodes, and found no wrong count. The simulator passed the seeds 30000 to 31999.
**The history check with floods, slow machines and surges fails, on its limits of time.** No check of durability, counts, versions or receipts failed in any run.

| Seed | Setting | Now | 0.7.0 |
|---|---|---|---|
| 90418 | Four nodes on 12 cores; surges of 1.5 million spread them by the default rule; slow machines, kills and floods of reads | 547 violations of `quick refusals`, in floods of reads. Once, requests failed 18 s after a flood. | Stopped before its verdict. Its two floods left 0 and 1 reads unanswered, where these left 48 and 76. |
| 90419 | Four nodes on 6 cores, with 24 logs; slow machines and floods of events | Requests failed 42 s after a flood, and one advertiser had no fresh answer for 30 s. | Requests failed 27 s after a flood. |

That is [bug 113](bugs/bug-113-late-refusals.md) on spread partitions. 0.7.0 has it too, but looked better in both pairs, and one run each can't say whether that is chance.

## What stands in the way

| Obstacle | The measurement |
|---|---|
| On 32 cores, the shared disk | The commit's slowest 1% is 231 to 420 ms, and each bad stretch of the quietest run had a sync of 90 ms or more. |
| A leader's loop, and its wait for a core | A log's leader is 55 to 80% busy at 250,000 to 330,000 events/s. At 4 million, a full loop or no free core explains 85% of the tail. The machines' network tunnels take about 0.9 of their four cores. |
| A spread partition's rounds are serial | One takes 217 ms on busy loops, which is nearly half of the target. |
| More logs come slowly | A change of their number takes 5 to 25 s under load, and the Zipf load waits 145 s for all of its own. |

The controls have 227 constants, against a target of 165.

**Not measured for this code:** the standard load, the capacity, the slack under a delay, five times the capacity, and the recovery from a stall.
