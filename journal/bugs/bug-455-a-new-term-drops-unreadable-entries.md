# Bug 455: a new term dropped entries that were only unreadable

The simulator's seed 21734, with `--spread` on commit `8677d9c`, made no progress after healing. One log waited for an operator, since all three replicas lacked a committed record.
It was the first such failure in about 3,000 seeds with stripes. The code is as old as 0.4.0.

## Cause

1. A candidate had the whole log on two disks, and sent the swap that opens the next term.
2. Before they heard of it, all three replicas set their logs aside, because reads had long been failing on every machine. Each kept its unreadable entries as a *remnant*.
3. Each then learnt of the new term, and dropped its remnant: a term opens only with two whole logs, so others had to have those entries.

But those others were themselves. When reads worked again, the record was gone. The partition noticed and gave no wrong answer, but saved events could have been lost.

## Fix

A new term now cuts the remnant where it cuts the log: after the last position that the two terms share. No format changes.

| Option | |
|---|---|
| Put off the new term until its leader is heard | That leader may be gone, and the replicas must enter the term to replace it. |
| Keep the whole remnant | Its end may hold records that the new term has left out, and salvaging would bring those back. |
| Keep what the terms share | Chosen. It is the rule for readable entries too. |

## Tests

With the fix, that seed passes on that commit. On later commits it never reaches the case, even without the fix, so it is no test.
`tests/log/test_mending.py` has the story, and `tests/storage/test_unreadable.py` the real log through restarts. Both fail without the fix.

Our first guess was the regression that had failed [other seeds of that run](bug-480-a-backlog-deposes-every-leader.md). The seed did pass once that was fixed, but only because its schedule had shifted.
**Trace a failed seed on the commit where it failed.**
