# Where ten nodes' memory goes

**Problem.** Ten nodes with the default windows held 13.5 GiB, with shared pages counted once. The target is 11, and **it is
probably missed.**

**Method.** Three nodes and three partitions at three tenths of the standard load, so that each node has the load of one in ten. The
figures are anonymous memory by PSS, in MiB for the three nodes, at the highest of each minute. The machine was overloaded.

| Minute 18, both at once | Nodes | `step` | `replay` | Other processes | All |
|---|---|---|---|---|---|
| 0.2.0 | 1,678 | | | 2,245, with steps and replays | 3,923 |
| Now | 1,792 | 1,022 | 338 | 309 | 3,461 |

That is 0.88 times. For ten nodes it gives 11.3 GiB, or 11.9 in proportion to the earlier figure, which was taken after 29 minutes.
The log's cache was halved afterwards, for 0.16 GiB more. I did not find why the nodes themselves grew by 38 MB each.

About half is ids: in each of three folds, 80 MB of tables and 90 MB of filters for a partition.

| Change | Gain by itself |
|---|---|
| [Forked workers](forked-workers.md) | About 33 MB for each worker, less 12 MB for the fork server |
| A step sorts its records in place | Its heap for 500,000 events went from 147 to 108 MB. Beside its control it also took 720 and 803 ns an event, against 1,011 and 1,016, on a crowded machine. |
| Each column is allocated by itself, and Arrow's writer uses the same heap | With the last row, a step worker went from 381 to 314 MB at minute 11. |
| A spare table of ids is used again only if it is at most 1.5 times too large, unless traffic is growing | Not measured. The largest slots were twice the size needed. |

## What failed

- **Gathering one row group at a time**, with digests for the read-back, in place of a sorted copy. The heap fell only to 119 MB,
  and a step took 829 and 1,103 ns against 659 and 796: each row group fetches the same cache lines again.
- **One malloc arena for the node's threads.** Their arenas shrank, and the main heap grew by as much.
- **No longer releasing the step worker's heap each minute** saves faulting it in again, but at first cost more memory than forking
  had saved. The changes above came from that.

## Not tried

A leader and its step worker hold the same filters, and sharing them would save 0.9 GiB. Shared memory has no huge pages by default, and
each look-up is a random read. Halving the old runs' filters would save 0.5 GiB, for about twenty times their reads of the disk.
