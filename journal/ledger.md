# The ledger, before and after

`python -m benchmarks.ledger --nodes 3 --seconds 40 --flags "--scale 0.5"`, twice for each version in turn, on one 8-core machine of family 26 that
the generator shared. That machine is slow and half the load makes fixed costs loom, so an event costs 11,000 ns here and 9,500 under the standard load on 32 cores. [How it samples, and the floors](instruments.md).

| ns for each event | 0.2.0 | `ae5fdc0` | Floor |
|---|---|---|---|
| Reading and answering requests | 1,386; 1,425 | 1,349; 1,218 | 400 |
| Decoding and packing | 692; 684 | 676; 671 | 170 |
| Log protocol, RPC, event loop | 1,828; 1,663 | 2,211; 1,990 | 150 |
| Log writer | 498; 428 | 947; 564 | 95 |
| Two folds | 972; 1,028 | 1,375; 1,305 | 200 |
| Steps | 1,516; 1,545 | 1,467; 1,291 | 300 |
| Files, and replays' bookkeeping | 1,663; 1,528 | 1,050; 1,092 | 70 |
| Streams and polls | 1,218; 1,193 | 1,058; 987 | 310 |
| Queries | 739; 791 | 665; 614 | 50 |
| Control plane and timers | 393; 398 | 400; 427 | 20 |
| Other workers | 185; 108 | 38; 25 | 50 |
| **All** | **11,091; 10,790** | **11,235; 10,184** | **1,815** |

| A second | 0.2.0 | `ae5fdc0` |
|---|---|---|
| Python calls in nodes and serving | 319,000; 341,000 | 348,000; 361,000 |
| System calls | 45,000; 45,600 | 40,600; 41,400 |
| Wake-ups | 5,040; 5,250 | 4,310; 4,780 |
| Messages between nodes | 1,830; 1,870 | 1,830; 1,870 |
| Packets with clients | 33,800; 32,800 | 30,200; 33,300 |

Files, streams, queries, steps and the small workers saved about 1,100 ns. Three times as many turns spent about 1,000 of it, in the protocol, the log's
writer and the folds, whose batches are smaller and colder. So an acknowledgement comes 2.6 times sooner for the same CPU, and the aim of 1.6 times the events was missed.
Without a replay the savings on files don't apply, and the new version costs 6% more.

On the standard load, on an idle 32-core machine, three runs of each in turn, thousands of events per CPU-second:

| Commit | What it had | 0.2.0 | It | Ratio of medians | Median acknowledgement |
|---|---|---|---|---|---|
| `ba76064`, 30 s | The new front alone | 103, 119, 110 | 99, 100, 96 | 0.90 | 60 ms |
| `f915924`, 30 s | Also reads in rounds, forked workers, drafts, and a shorter wait | 101, 114, 125 | 121, 121, 130 | 1.06 | 49 to 52 ms |
| `ae5fdc0`, 90 s | Also cheaper steps and files | 98, 106, 105 | 113, 112, 114 | 1.07 | 54 to 55 ms |
| `ed0e618`, 30 s | Also the changes below | 107, 105, 116 | 133, 142, 139 | 1.30 | 49 to 50 ms |
| `0d889fa`, 90 s | Everything | 102, 116, 116 | 132, 133, 131 | 1.14 | 51 to 52 ms |

The last two differ in length, and hardly in code. I took the 1.30 for the result until the longer runs came.

## The second pass

The standard load on six nodes, for 30 s. Once each, two hours apart, on a machine that had other work, so a difference under a tenth is noise.

| ns for each event | `aa2bf32` | `0d889fa` | Designs, each by itself |
|---|---|---|---|
| Reading and answering requests | 1,404 | 1,417 | [Turns](front-turns.md) |
| Decoding and packing | 756 | 736 | [Turns](front-turns.md), [packing](packed-batches.md) |
| Log protocol, RPC, event loop | 2,494 | 2,343 | [Turns](front-turns.md) |
| Log writer | 672 | 578 | [The writer](log-writer.md) |
| Two folds | 1,377 | 1,095 | [Cold folds](cold-folds.md) |
| Steps | 1,418 | 1,224 | [Parquet](writing-parquet.md) |
| Files, and replays' bookkeeping | 1,008 | 819 | [Files](waking-for-files.md) |
| Streams, polls and queries | 2,150 | 1,870 | [Readers](cost-of-readers.md) |
| Control plane and timers | 450 | 444 | [Timers](timers.md) |
| **All, with other workers** | **11,758** | **10,554** | |

Untried: one native call for a whole entry's fold, worth 130 ns at most; filters shared between a node and its step worker, worth 0.8 GiB; and keeping range
queries off the node's own loop, where about half of the generator's run.
