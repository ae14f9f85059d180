# Placing leaders by the speed of their machines

0.8.0 deleted this, since the probe drifted and moved leaders: see [one decider for leaders](one-decider-for-leaders.md).

A request touches most partitions and waits for the slowest leader. Placement evened out events a second, as if machines
were alike, and [the slow-machine check](slow-machines.md) acts only on one that is four times behind. In between, the
slower machines set the pace ([the profile that showed it](dividing-roles.md)).

## The signal

The obvious one is how quickly a node answers. I didn't build it: it includes the node's own load, so a hot partition would
mark each of its leaders slow in turn, and travel for ever. `control/speed.py` instead times a fixed piece of Python every
2 s, and stretches that by the thread's waits for a core. The median of 15 samples, against the median machine, less 20%, is
the *handicap*. It counts in proportion to traffic, so a quiet cluster moves nothing. It doesn't see a disk or a network that
is a little slower.

## What the handicap weighs on

Four nodes on a core each, 8 partitions, and `kestrel bench --rate 120000 --zipf 0.3 --no-replay` against three of them. The
fourth shared its core with two busy loops. Each figure is the p99 of acknowledgements in ms, over 30 s after at least 75 s of
load. The runs of a column went side by side, on a machine that other work kept at a load average of 20 to 60, and the
generator fell behind in most. So compare only within a column, and trust the direction more than the size.

| | The fourth node's leaders and followers | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| No handicap | 2 and 4 | 538 | 1,391 | 951 | 235 | 185 |
| On all its work | 2 and 1 or 2 | 219 | 2,248 | 304 | | |
| On leading | 0 and 7 or 8 | | 638 | 372 | | |
| On leading, and it takes no new replicas (kept) | 0 and 6 | | | | 167 | 95 |

I expected the first to move leaders. It moved followers, which copies data and leaves the wait where it was. The second made
the slow node look idle, so it was given more replicas. The kept one changed two leaders and copied nothing, and the like
nodes never traded places. It has not been run on separate machines.

## The timers

An idle node of six woke 157 to 163 times a second, and used 40.1 to 42.1 ms of CPU in each. Putting the control plane's five
timers on the node's shared tick made that 128 to 132 times and 34.7 to 36.7 ms, in three runs side by side. In a profile from
before, the comparison with peers took about 15% of the loop's time, reports 6% and the coordinator 4%.
