# Bug 380: after a spike in long bodies, a slow core does not catch up

**Status:** open on a slow core. The backlog drains at about the speed of its core.

## How it showed

1,000 senders make 90,000 events/s, and 3 million for 5 s, in bodies of up to 300 KB. Three nodes share one core. They should all have caught up 80 s later.
0.4.0 then saved 38,000 a second. [Admitting such bodies by their heads](../admitting-long-bodies.md) ended that collapse, but the tester's script still fails on a busy machine.

| Code | Machine | Saved a second |
|---|---|---|
| `7aa73272` | Nearly idle | 509,000, and all had caught up after 21 s |
| Later commits, four runs | Busy | 93,000 to 217,000 |
| `7aa73272`; `435e0c2c`; that without direct writes, side by side | Busy | 78,000; 124,000; 127,000 |

So the later commits are not the cause.

## Cause

The core was too slow for the script. The spike leaves 14.5 million events, so catching up in 80 s takes 272,000 a second.

To tell that from a collapse, the script ran on a quiet machine beside a copy with `SENDERS=24`, which keeps few bodies in flight. In the second pair a spinning process shared the nodes' core.
The runs ended 35 to 40 s after the spike, and alternate between `92752a07` and `a43875cd`.

| Thousands saved a second | Each run |
|---|---|
| 1,000 senders | 356, 403, 410, 456, 546, 516 |
| 24 senders | 333, 312, 330, 400, 424, 348 |
| 1,000 senders, with the rival | 216, 185, 276, 301, 319, 252 |
| 24 senders, with the rival | 243, 232, 325, 315, 323, 284 |

So on the slow core the crowd got 80 to 99% of what a few senders did. A few senders understate a whole core's capacity, and may understate this one's.

## 0.6.0 against 0.5.0

In turn on a busy machine, the script held three times in three on 0.5.0, and once on 0.6.0. That looked like a regression, which was a wrong guess.

| Seconds to catch up | 0.5.0 | 0.6.0 |
|---|---|---|
| Those runs | 33, 57, 30 | Failed, failed, 46 |
| Side by side on that machine, with the cores swapped between runs | Failed, 42, 63, 57, 27, 32, 45, 39 | Failed, 36, 74, 32, 27, 41, 37, 31 |
| In turn on an idle machine | 31, 27, 20 | 17, 27, 46 |
| The same, while its host withheld 14 and 24 CPU-seconds | Failed | Failed, just |

In both releases, archiving begins about 30 s into the run and takes a quarter of the core or more. A slow core that has not cleared most of the backlog by then gains only slowly.

## Test

`tests/simulator/test_crowd.py` requires 85% of the capacity, and an end to the overload, on a virtual clock.
`tests/known_bugs/test_380_refusals_slow_the_catching_up.py` has what is left: a crowd that sends about ten times the capacity gets 69% of it. See [the latest work](../live-before-backlogs.md).

[A later entry](../cheap-refusals.md#what-stands-in-the-way) has what a refusal costs, and why native code could not end this.
