# Keeping the bucket's journal whole

Bugs 2036, 2037, 2039 and 2040 had one cause: the recorder believed one listing, and its own memory afterwards.

## Options

| Option | Why not, or why |
|---|---|
| List the journal every few seconds | A listing takes a request for each 1,000 objects, and entries never expire. 12,000 advertisers add 144,000 a year. |
| Check each listing's XML | The S3 client hides the pages. Any body with status 200 reads as a last page without objects. |
| One head object for the whole journal | Listings are by folder, and a proxy can answer for a later page alone. |
| **A head that sorts last in each folder** | Chosen. Reading it is a cheap probe, and a listing that shows it is whole. Release 0.7.0 passes over it. |

A full comparison runs every 10 minutes, at each takeover, and for `cluster wait`. The recorder keeps the digests of the entries that it has seen,
but not whose they are. So if one is gone, it reads every advertiser's contents again.

## Measurements

Three nodes, six partitions, etcd and SeaweedFS ran on loopback, with 12,000 advertisers. Others kept the 32 cores at a load of 34 to 108, so only runs side by side compare.

| After a rates file | 0.7.0 | 0.8.0 |
|---|---|---|
| Advertisers in the journal at the first listing, within 4 s | 704 | 12,000, in both runs |
| After 240 s, in another run | 4,472, and status was clean | |
| The file itself, side by side | 52.6 s | 66.8 s |

| A month's invoices, side by side | 0.7.0 | 0.8.0 | More |
|---|---|---|---|
| No bucket: seconds | 120.6, 66.4, 62.6 | 130.1, 74.5, 75.4 | 8%, 12%, 20% |
| No bucket: the nodes' CPU seconds | 203.5, 197.8, 203.1 | 231.9, 227.5, 237.1 | 14%, 15%, 17% |
| With the bucket, one run: seconds | 62.3 | 84.2 | 35% |
| With the bucket: CPU seconds | 205.0 | 295.3 | 44% |

These include the register of invoices and the release's other changes to billing, which were not timed apart. With the bucket the goal of a quarter is missed, and the two don't do the same work:
0.7.0's journal was stalled, and had 2,332 advertisers at the end. That of 0.8.0 had every invoice.

In one run, `cluster wait` then took 2.4 s, and a restore that took all rates and invoices from the journal 50.9 s.

## The model of restores

`python -m tests.backup.model 1000` runs the production code of one partition on simulated nodes. It draws traffic, prices, replays, cuts, credits, budgets, invoices and revocations, takes a backup at a random time,
and then restores with or without etcd and the journal, or loses all disks. An early version failed at 42 of 60 seeds on 0.7.0. All 1,000 pass now. It found bug 2341 and a gap in the fix of bug 1007.

Its other failures were its own. It forgot that minutes without an invoice use a budget, and repeated expired prices in the wrong order. It also drew its story from the network's random numbers, so
that any further message changed the story. It has no long lists, live minutes, stripes or faults during the restore.
