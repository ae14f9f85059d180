# What a node's memory holds

**Problem.** Ten nodes with the default windows hold 13.5 GiB under the standard load, and should hold 11. The nodes are about 6 of those.

## The account

Each node leads one partition of 40,000 events/s, and is the standby of another. Its step worker has a third fold. Each row was measured on one
partition of that rate, and multiplied by the windows.

| MiB | Before | Now | Measured by |
|---|---|---|---|
| A fold's tables, at their peak | 76 to 92 | 67 | Resident memory over six generations, with each run 3 s late |
| Its filters, for 16 runs | 80 | 80 | `benchmarks/ids.py --ids 2400000` |
| Its click caps, for 11.5 open minutes | 28 | 19 | One minute's |
| Its tallies | 15 | 14 | One minute's |
| **A fold** | **199 to 215** | **180** | |
| The rest of a node | 115 to 125 | The same | Its heap is 62 MiB, with the log's cache of 16 and about 15 of slack. Python's objects and 884 modules are most of the remainder. |

| Change | Gain by itself |
|---|---|
| [One table for each generation](cold-folds.md), and the first table's pages go back once its ids have moved | From 33 to 40 bytes an id to 29. A step needs no first table at all. |
| A spare table that doesn't fit is freed before its replacement is touched | A peak of 41 bytes an id became 33, in the generation after a change of rate |
| The click cap's index may be three quarters full, and its entries have no padding | A minute's caps at 30,000, 40,000 and 66,000 events/s: 2,496, 2,464 and 5,232 KiB became 1,312, 1,712 and 2,824 |

Two clusters side by side, with one such partition on three nodes and a lateness of 10 s, before the change to the caps. The highest PSS of each minute, in MiB:

| Minute | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Nodes: before | 493 | 558 | 618 | 682 | 559 | 575 |
| Nodes: now | 426 | 542 | 580 | 523 | 543 | 559 |

That is 8 MiB for each fold in steady minutes, and up to 80 when tables change size. Thirty folds save 19 to 35 MiB each with the caps, or
**0.55 to 1.0 GiB. That is an extrapolation, and by itself it misses the target.**

## Tried and left

| Idea | Result |
|---|---|
| A smaller first filter, since old runs keep only that one | With 12 bits, 75 MiB; with 10, 66. But the batches that wait for the disk go from 19% to 33% and 65%, and an id from 133 to 170 and 230 ns. |
| A denser index for tallies too | 110 KiB a minute. Replays and block lists share that table, and would search longer. |

These were ruled out without building them:

| Idea | It would save | Why not |
|---|---|---|
| Map the filters from the run's file, which a node and its step worker share | 0.8 GiB | A page that is evicted comes back without its checksum. One wrong bit would count a duplicate. |
| Share them through a sealed memory file | 0.8 GiB | Shared memory has no huge pages by default, and small pages cost a table's search 35 ns. The two paths would also share state. |
| Entries of 16 bytes | 0.3 GiB | Runs need all 128 bits of a key. |
| Generations of half a minute | 1 GiB | Each event would search twice as many filters. |
