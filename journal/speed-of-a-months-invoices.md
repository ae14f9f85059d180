# The speed of a month's invoices, with a bucket

[One run](keeping-the-journal-whole.md#measurements) for 12,000 advertisers took 35% longer than under 0.7.0. The aim is a quarter at most.

## Where the time goes

`python -m benchmarks.invoices --advertisers 2000` ran three nodes with their SQLite store, beside MinIO. These are CPU seconds by thread, from one run of each, before any change.

| | 0.7.0 | 0.8.0 |
|---|---|---|
| The nodes' loops | 25.8 | 27.5 |
| Requests to the bucket | 9.3 | 5.6, and more after the last invoice |
| The metadata store | 5.4 | 7.1 |
| Drafting | 6.2 | 7.1 |
| Writing the log | 2.7 | 3.2 |

No function of billing stands out in the loops. Each invoice makes three jobs for workers, two reads of the holds, and three requests to the bucket. The register of invoices adds writes to the metadata store.

## What changed

- The journal reads the digests of up to 16 small books in one job. Before, each advertiser took one.
- A node's partitions share the register's writes.
- The outline of the timeline that a worker gets leaves out the log's histories, of which there can be 8,192. A new cluster has few, so this can't show below.

They were not timed apart.

| Advertisers | Code | Load average, 0.7.0 and 0.8.0 | Seconds, 0.7.0 | Seconds, 0.8.0 | More | CPU seconds, 0.7.0 | CPU seconds, 0.8.0 |
|---|---|---|---|---|---|---|---|
| 1,500 | Before | About 40 | 21.1 | 12.3 | -42% | 43.0 | 35.1 |
| 2,000 | Before | About 40 | 20.9 | 23.0 | 10% | 53.7 | 58.0 |
| 2,000 | After | 27, 29 | 14.8 | 17.9 | 21% | 47.5 | 48.2 |
| 12,000 | After | 98 and 67 at the starts | 124.3 | 130.5 | 5% | 289.5 | 287.0 |

The CPU includes what the journal did after the last invoice. Each row is one pair of runs in turn, on a crowded machine, so the seconds are mostly noise.

## What this shows

Both pairs after the change are within a quarter, and use the same CPU as 0.7.0. But so were the pairs before it, so the gain is not shown.
The 35% were measured with etcd and SeaweedFS, where 0.7.0's journal had stalled and so did less work. That setup was not run again.

## Not built

Two of an invoice's three requests to the bucket could go, if the contents held small entries themselves and old contents were deleted later. That changes the journal's format.
