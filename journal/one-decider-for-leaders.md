# One decider for leaders

## The problem

In 0.7.0 a leader handed over when its loop lost time, and its stand-in later handed back. For a minute the coordinator charged the planned leader, and not the real one.
Waits for a core counted as lost time, although a log's own work causes them. Trials, relapses and a lasting excess limited the moves that followed, and a probe of speed caused more of them.

## The decisions

| Decision | Replaces |
|---|---|
| Waits for a busy core count only as far as other programs take more of the node's cores than of the heir's. Stops and stolen time count in full, and so do waits beside idle cores, which come from a quota. | The cap for a node's own workers |
| A leader adds up what it loses beyond 15%, or beyond 1.5 times a follower's loss. It leaves when that reaches 50 ms and its loop suffers. An heir whose machine leads nothing comes first. | The rule for a moment, and the lasting excess |
| An heir that loses time too leaves only for a loss over 35%, and not to a replica that has just given the log up. | Trials and their relapses |
| The coordinator adopts the heir at once. It gives the old leader nothing to lead for 30 s, which doubles each time. | Hand-backs, and the minute of waiting |
| A leader that is staying puts off a planned handover while the heir loses far more time than itself. No replica moves for balance to a busy node. | |
| Machines have no handicap. | [The probe of speed](machine-speed.md) |

`log/` now only lists the followers that could take over, and offers `transfer_to`. The rules are in `load/escape.py` and `load/pace.py`.

The first rule needs one new figure, `Pace.rivals`. Each second, a node takes its own processes' time off the time that its cores were in use. Nodes that share their cores therefore see about the same rivals, and the busiest sees the fewest.

## In the simulated fleet

`python -m experiments.controls.handovers 4` prints a column. Each figure is one seed. The first column is the code before this change, with the simulator's new waits for a core.

| Changes of leader | Before | First try | **Kept** |
|---|---|---|---|
| All lose 30% in stops of 0.1 s, for 25 s | In 8 of 40 seeds | In 0 of 4 | **In 0 of 40** |
| All lose 40% in stops of 0.2 s | In 1 of 4 | In 0 of 4 | **In 0 of 12** |
| Whoever leads waits 28% for its own core, for 100 s | 6, 6, 8, 7 | | **0, 0, 0, 0** |
| The same with 60% | 10, 10, 12, 8 | | **0, 0, 0, 0** |
| Whoever leads is stopped for 28% | 6, 6, 7, 5 | 5, 4, 4, 5 | **1, 1, 1, 1** |
| The same with 50% | 6, 6, 6, 6 | | **2, 2, 2, 2** |

| Seconds until a leader has left | Before | First try | **Kept** |
|---|---|---|---|
| It is stopped for 26% | Over 20, 6.4, 1.4, 12.1 | All over 20 | Over 20, 6.5, 1.5, 11.8 |
| 33% | 0.5, 0.6, 1.9, 0.4 | 1.6, 2.9, 2.4, 1.6 | 0.7, 0.6, 1.7, 0.7 |
| 50% | 0.5, 0.5, 0.5, 0.6 | 0.7 each | 0.5, 0.4, 0.5, 0.5 |
| 50%, and its followers for 20% | 0.5, 0.6, 0.5, 0.6 | 0.9, 0.9, 0.8, 1.0 | 0.6, 0.7, 0.5, 0.6 |
| It waits 50% behind other programs | 0.5, 0.5, 0.5, 0.6 | 0.7, 0.6, 0.6, 0.6 | 0.5, 0.4, 0.4, 0.4 |

## On real nodes

Each case ran once, and none beside 0.7.0. The crowded cores were 14, which other work kept at a load of 40 to 60.

| Case | Result |
|---|---|
| Six nodes at 600,000 events/s, of which one at a time is stopped for half its time | Slowed leaders left after 1.0 and 1.2 s. Balancing moved one log to a node that had been slow for 2 s, so such a move now waits. |
| Three nodes on crowded cores for a minute, whose loops all lost 52 to 58% | No handover, and no node was named slow. |
| The same, and the leader is also stopped for half its time | It left after 2.3 s. |
| The same, and the leader is confined to two cores with busy loops | It stayed. It lost 46%, and its followers more. |
| The final code: four nodes at 120,000 events/s, one beside competing programs, on fairly quiet cores | Its leaders stayed. It lost 32 to 38%, with waits of 2 to 4 ms, and freshness p99 stayed within 0.31 s. |
| The same with stops, while the other loops waited 34 to 46% for their cores | **Its leaders stayed,** and freshness reached 4.9 s. The likely cause is the older rule against handovers between saturated machines. |
| Stops on six overloaded cores | Leaders left after 1.5 to 4.7 s. |

## What failed, and wrong guesses

- I first compared a leader's stops with all that its heir lost, and took the scaled waits off the stops. On the crowded cores a stopped leader then never left. Both sides now leave out the same waits.
- **Rivals can follow the log.** On 24 machines at 3 million events/s there were 40 handovers in 150 s. Most leaders had lost 22 to 48%, with waits of 5 to 11 ms, while stopped nodes show 34 to 80 ms.
  The likely rivals were the network's tunnel and the machine's other node. So waits for a core now count only from 15 ms or half the time on. The log did not say how much of each loss was such waits; it does now.
- Putting a planned handover off had no bound at first. In the upgrade test on crowded cores, a move to a node of 0.7.0 then waited four minutes, presumably since such a node states its waits as stops. It now waits 10 s at most, and all lost time must differ too.
- **The first try** added up the loss beyond 20%, to 100 ms. It left later than 0.7.0, since the meter forgives a loop's worst slot, and so reads low until the loop suffers.
- For the same reason, an heir that lost 28% seemed to have led well, and the log went round. That judgment now uses the figure that forgives nothing.
- With 50 ms, one long stop could decide by itself, against offers from before the stop. One of 12 seeds moved a log so. One look now counts for 0.1 s at most.
- **Comparing the share of all cores that others use** was not built. A machine with 16 of 32 cores in use would have seemed as crowded as one whose only two are shared with busy loops.

## Spreading by what waits

A partition now gets logs for three times its load when events have queued for its logs, or been refused, for 3 s. It gains at most one log for each node whose machine has idle cores.
That replaces four weights, the rules for cramped and minor partitions, the patience after a handover, and the need for 60% of the nodes to have room.

| Kept | Why |
|---|---|
| The rule for a log that uses over 0.6 cores | It spreads a slow rise before anything waits. |
| A queue counts only for a log that uses 0.35 cores. | Otherwise a full disk or a slow gateway would look like demand. |
| The patience for 30 s after a fault | Senders that catch up make a queue too, and a needless spread lasts ten minutes. |

In the tests' model, a queue is spread after 3 s, where a refusing flood took 1 to 2 s. Just after a fault it takes up to 35 s, against 15.

**The first version overshot on 24 machines.** It gave logs for eight times the load, and counted any queue. The benchmark's import of 5 million late events got 16 logs, and took 54 s, where 0.7.0 takes 11 s.
So an import's queue no longer counts, and the factor is three. An import can still be spread for its CPU time, as in 0.7.0.
0.7.0 gave that import 8 logs.

**The second version ran away.** At 3 million events/s it went to 8 logs, and then to 13, since the senders' backlog of 14 s kept the queue standing. The last log answered in 198 ms with 15 logs, and in 129 with 8.
So a stripe's queue now counts only from 0.6 cores on, and a rise is followed by the same patience as a fault.

## What it costs

- A machine whose processor is merely slower than the others now leads as much as they do, until a log queues there and is spread. Machines of different speeds were not run.
- A log stays if all three of its machines lose time alike, even if others are well. Before, a loss that lasted a minute could move it, but only if none of them was marked slow.
- A leader stays beside competing programs that take under half of its time in short slices.
- A recovered node gets a log again only from balancing or another handover, and no longer after 2 s.
- If two heirs in a row really are slow, the log stays with the second for up to five minutes.

## During an upgrade

A node of 0.7.0 states no rivals, so no leader leaves for it because of waits for a core. Under a coordinator of 0.7.0, a new heir keeps its log and is adopted after a minute. A new coordinator adopts an old stand-in at once, which ends its wish to hand back.
