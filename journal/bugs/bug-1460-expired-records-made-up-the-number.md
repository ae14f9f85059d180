# Bug 1460: another archive's expired records made up a lost one's number

**Found by** a model that wrote none of the code, by reading it while checking the fix of [bug 1240](bug-1240-part-of-the-floors-day.md). A test confirmed it.

## The problem

After `trust-disks`, a lost archive is written again from the unlisted records within its minutes and positions, less those of listed archives. The right number counted as proof that all were there.

But a merged archive may span the positions of another. Once that one has expired and left the log, nothing tells its records apart. If a node had just as many of them as it lacked of the lost archive's,
it published them. The archive's unexpired records were then gone without a mark, and expired ones were back. It needs a merged archive that lies across the retention floor, and equal numbers, as quiet partitions have.

## The fix

For such an archive the number proves nothing (`Search.is_countable`), on one node or on several. It comes back from descendants that name it, or by the origin of release 0.6.0. Otherwise it stays unreadable, and status names it.

The cost: such an archive no longer comes back from its own inputs, nor from merges of 0.6.0 that lie on several nodes.
Keeping the positions of expired archives in the log would allow that. It was rejected on paper, as new state for a rare case.

## What else was tried

| Check | Result |
|---|---|
| 580 random histories of steps, merges, splits and expiries, with the leftovers on three nodes, some missing or outdated (before the fix) | 1,480 groups of archives came back, none with a foreign, doubled or missing record. So chance did not find this bug. |
| 775 steps, each of three late events over 85 days, merged as planned | 7,661 tags, or ten for each step, in steady growth. No file names an ancestor twice. |
| DuckDB 2.0.1 on those archives | It reads each of the 2,325 records once. |

The entry for bug 1240 says that a day's files grow by 32 kB at most. That assumes a step every 30 s. A quiet partition with late events may take one each second, so the bound is about 1 MB.
