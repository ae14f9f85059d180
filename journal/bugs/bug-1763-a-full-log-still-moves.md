# Bug 1763: a full log still moves between sound machines

**Fixed in 0.8.0** by [one decider for leaders](../one-decider-for-leaders.md), which has the figures and the costs. It was not run on separate machines again.
The test is `test_a_loss_that_follows_a_log_moves_it_once_if_mild_and_never_if_its_own_work_causes_it`.

It was what remained of [bug 1630](bug-1630-a-full-log-goes-to-and-fro.md).

**Seen** after that fix, on 24 machines at 2.5 million events/s: 18 handovers in 190 s, four of them of one log, which ended where its first handover had put it. The slowest leaders of that run mostly waited 15 to 24% for a core, with under 12% withheld.
In the simulated fleet, let each of four nodes lose 22% while it leads, and 10% otherwise. Two logs then move 17 times in 200 s, against 20 before that fix, and status calls three machines slow.

**Cause.** The rule of the lasting excess counts waits for a core, which the log's own load causes. Each replica must fail a trial to learn that, and forgets it after 80 to 320 s.

## A fix that does not ship

It is [a patch](../../experiments/new_leaders_discount_waits.patch), which also fixes [bug 1702](bug-1702-new-node-named-slow.md). In its one run on 24 machines it made 21 handovers against 25, and saved 3.25 million events/s against 3.79.
Slow machines then caused 47% of the tail, against 6%. That run had the patch's first form. So it showed no gain on real nodes, and it has the costs below.

`Pace` states those waits apart. A node that leads one log leaves out what it waits more than an heir, until it has once led for 30 s without suffering. The rule of the lasting excess leaves out 0.3 at most.

In the simulated fleet, four nodes wait more for a core while they lead one of two logs. These are the changes of leader in 200 s, for two seeds:

| Waits of a leader; of the others | Before | Left out of the lasting excess only | **Left out of both rules** |
|---|---|---|---|
| 22%; 10% | 12, 13 | 19, 15 | **4, 4** |
| 30%; 15% | 13, 14 | 22, 21 | **4, 5** |

I had blamed the lasting excess. But a noisy loss also reaches twice the heir's now and then, so the rule for a moment made most of the moves. Of the four that remained in one traced run, two were handovers, and the others the coordinator's.

**What remains.** A leader that had room hands over once, status can call a full leader's machine slow, and a node that leads several logs is judged as before.

**The cost.** A new leader leaves competing processes later, or only when the coordinator moves it. One run of four real nodes with that noise saved all 400,000 events/s, with a p99 of 0.20 s.
Most slowed leaders stayed, and their loops' waits were under the 5 ms from which a loop suffers. The run of the old code was cut short, so there is no comparison.

**The test** of the open bug imitated the waits with stops, since the simulator had none. It now has them, and the test uses them, with the same share and slices. Stops that follow a log are a quota, and still move it up to four times.

### Attempts to break it

A model that wrote none of it found two faults, which the patch mends. A log moved 60 times in 40 s between nodes that were building folds (1910). And a new leader never left cores that other programs crowded, which is now only bounded (1911).
These are the seconds until a new leader of one log handed over, in the simulated fleet with one seed. Losses are waits for a core, unless stops are named.

| The leader loses | Without the fix | With it |
|---|---|---|
| 25% | Not in 40 | Not in 40 |
| 33% | 0.5 | **299,** which is the bound of bug 1911 |
| 40%; 45%; 50%; 67% | 0.6; 0.5; 0.5; 0.5 | 3.4; 2.0; 1.4; 0.6 |
| 50%, and its heirs 20% | 0.5 | **Not in 40** |
| 50% in stops, and its heirs 20% | 0.6 | 0.6 |
| 50%, and so does its first heir | 0.5, to the other heir | 1.4, to the other heir |
| 40%, and so do both heirs | Not in 60 | Not in 60 |
| 50%, whichever node leads | Three moves in 40 s | Three moves |
| 35%, whichever node leads | Three moves in 40 s | **None** |

Three real nodes had one core each and one log, whose leader's loop ran for about a third of the time. The machine was shared, and each case ran once, for 12 s. The rate that the generator reached was not recorded.

| Beside the leader | Without the fix | With it |
|---|---|---|
| One spinning process, at two priorities and two rates | It stayed | It stayed |
| Two, with 250,000 events/s asked for | It stayed | It left after 5.7 s |
| Two, with 550,000 asked for | It left after 1.5 s | It left after 7.7 s |

**No real leader was full in these runs, so they can't show the gain.** No real quota was tried.
Before the fixes of 1910 and 1911, the history check passed with kills, pauses and slow machines: through an upgrade from 0.6.0 in plain and under TLS, and without one (seeds 1910 to 1912).
After those fixes it passed with seed 1913, and so did eight new seeds of the fleet (from 191000).
`Pace` travels only in fields of level 7, which 0.6.0 ignores.
