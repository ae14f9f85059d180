# A takeover that could not finish blocked those that could

**Found by** a model that tested the log. With one hung disk and a pause of 1.5 s, or one cut link and a restart, most
partitions had no leader for as long as the fault lasted, although two sound replicas reached each other.

## Cause

A replica gave another's takeover time to finish: each fence, and each message that spread the log, reset its timer and
cancelled its own pre-vote. A stuck candidate repeats those every 0.1 s.

The simulator missed it because all its faults heal within 8 s, and it checks progress only afterwards.

## Fix

A replica now yields when it is first fenced in a term, and whenever a takeover lengthens its log. Both happen a finite
number of times. After that it campaigns as usual. Rivals were always safe, since they only extend logs with the old
term's entries until one swap wins. The rule for which replies end a term is unchanged.

Two more ways for one replica to hold up the others turned up:

| The third replica | Now |
|---|---|
| Leads with a hung disk, and hears only one follower. It had a quorum for heartbeats and none for commits, and a handover needs both followers. | After 3 s without a commit its heartbeats say that it is no reason to stay. The follower takes over only if the other one agrees, so with that one dead nothing is fenced. |
| Answers the fence with the longest log, and never delivers it | After 1 s the candidate goes on without that reply, if the others suffice by themselves. |

| Option, weighed on paper | Verdict |
|---|---|
| A stuck candidate backs off | It must notice that it is stuck, and the others would rely on the faulty replica. |
| Never yield | Each restart of all three would be a race, and a cold winner has to hand over. |
| The hung leader hands over to its one follower | With the other one dead, that ends the term and can't open the next. |

## Tests

`tests/simulator/lasting_faults.py` gives one replica a hung disk, links cut in one or both directions, or both, for
good. It then pauses, restarts and crashes replicas, and demands a save within 15 s each time.

| Code | Failing seeds |
|---|---|
| Before | 48 of 100 |
| With the bounded yield alone | 2 of 100, both a leader with a hung disk and one cut link |
| With all three changes | 0 of 500 |

`tests/simulator/test_lasting_faults.py` runs 40 seeds, and a script for each case. Both of the tester's scripts held three
times in three on real clusters.

## Cost

While a partition waits, all its replicas campaign instead of one, so each writes to the metadata store once in 3 s.
