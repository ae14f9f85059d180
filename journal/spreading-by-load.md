# Spreading by load

0.8.0 replaces the weights for hidden load and the rules for room: see [spreading by what waits](one-decider-for-leaders.md#spreading-by-what-waits).

## The problem

The first policy went by saved events a second, with a limit of 300,000 for each log. It had four faults.

- Machines differ by two times, and events by four. Events of 1.2 KB saturate a log far below the limit.
- An overloaded log saves no more than it can, so it hid its demand, and a large step took two resizes.
- The rate was an average over 5 s, so a step was seen late.
- It would have spread on three nodes with three cores, where that only adds work.

## What is measured

A node divides its loop's CPU time among its gateway and its replicas, by their bytes and by the weights that placement uses. It divides its step process's time
among the logs that it leads. A log costs the larger of its two shares (`control/effort.py`).

| Rejected | Why |
|---|---|
| A model of events and bytes, scaled by the machine's speed | It can't see TLS, many gateways or many campaigns, and every gain in speed would outdate its constants. |
| Timing the log's own calls | Most of a leader's time goes to sockets and syncs that all logs share. |
| Spreading whenever a loop is saturated | A loop that its gateway fills gains nothing from it. And by then readers are already behind. |
| The wall time of steps | It includes waits for the bucket and for hung workers, which more logs don't cure. |

These were reasoned, not built. One bound of a model is kept: no log is charged more than a core for 16 MiB a second. Without it, a loop that readers keep busy would be
blamed on an idle log.

Two things are not charged to a log, since stripes don't take them off the home. One is its clicks. The other is 12,000 bytes' worth for each message from a peer: on 24 machines,
partitions of 330,000 events/s were spread for the cost of their gateways, and their homes stayed nearly as busy.

## Hidden load

Senders with one request in flight wait for a full log, so nothing shows how much more they have. Gateways report the bytes that they refuse, but those include resends.

| Tried | Result on 24 machines |
|---|---|
| Refused bytes count half | A partition that needed 4 cores was taken to need 1.95 |
| They count one and a half times | Where senders waited and nothing was refused, three of six partitions needed a second change |
| A log at its limit counts 2.5 times, up to its share of half of the nodes | One change each. But a flood got 9 logs for 2.7 million, and all five other partitions were spread while senders caught up. |
| **Four times if it refuses a third, and twice if its node is full; two nodes in five** | Floods got 13 or 14 logs, and Zipf 3 to 5, in one change. Up to three other partitions were still spread. |

A full node counts only if there are three nodes for each partition. On six machines that rule had spread a partition although no node was idle.
Refusals count only for a log that already costs 0.35 cores, and not in the 5 s after a takeover. Otherwise a full disk or a dead leader would look like demand.

## When it changes

The excess over 0.6 cores is added up over time, so one rule serves a flood and a slow rise, and a burst of catching up passes. A change aims at 0.35.
The first values were 0.5 and 0.25, but on 24 machines 38 logs acknowledged in 289 ms, and 19 or 28 in 197.
The gap has to cover two effects. A saturated loop works in larger batches, so its cost for each event is too low a forecast. And each stripe has a fixed cost.

Going down needs half the logs to be idle for 10 minutes. A peak that returns every half hour would still cause two resizes each time, so the wait doubles whenever a fall is regretted.
`tests/control/test_spreading.py` has those cases, with noise of 50%.

## Where there is room

A node has room while its loop runs or waits for a core less than 80% of the time, and a quarter of its cores are free. Time at a lower priority counts as free. Otherwise a replay,
which takes whatever is idle, would forbid every spreading.

## Measured

[The slowest leader](the-slowest-leader.md) has every run.

## Why it was off by default

It is now on. [Spreading by default](spreading-by-default.md) has the later changes to the weights and to the rules for room.

The history check passed with seed 211: spreading by a fixed threshold, TLS, power cuts and 21 faults. Its first run had found [hung workers that were replaced in turn](bugs/bug-388-raw-log-waits-for-a-step.md).
Seed 213 passed with 16 disasters. On that evidence it was the default for an hour, which was too early: seed 209, with all faults, had failed in the floods, and we put that down to a starved machine.

Beside a control, both failed, but the spread cluster did far worse: 16 takeovers against 5, 18 s without saving, and [wrong advice](bugs/bug-451-status-doubts-a-sound-stripe.md). On 24 machines, resizes also
refused millions of events of partitions that were keeping up ([bug 401](bugs/bug-401-many-overloaded-partitions-spread-slowly.md)).

Those refusals ended with the brake. Since then, spreading by load has been a large gain wherever one log could not carry a partition. It has not been shown to be harmless elsewhere:
on 24 machines it sometimes spreads a partition needlessly, and on six with one frozen, three of four runs were worse than the one without it. In two of those three, nothing had been spread before the freeze.

## Known gaps

- Senders that catch up for over 30 s can get a partition spread needlessly, for at least 10 minutes.
- A full leader on a slow machine may use too little CPU to be spread.
- The process that tries custom rules is not measured.
- A new coordinator forgets the regrets.
