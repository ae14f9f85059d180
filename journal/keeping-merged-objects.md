# Deleting objects only at retention

## The problem

A copy of a cluster's folders that has never run names the original's objects, and nothing tells the original. The original deletes objects two minutes after it has merged them.
If it kept them until retention, the copy would lose only what has expired.

## What it would cost

`experiments/objects_kept_until_retention.py` runs the real planners of merges and uploads for one partition, on made-up files, with a step every 30 s and 87 days of history.
It counts archives; each has an index too. It is a model: nothing was uploaded.

| Load | Archives in use | Dropped ones that would stay | Rows stored, against today |
|---|---|---|---|
| 16 million rows a day; one old event a minute, for a day | 174 | 2,056 | 1.00 |
| 1,000 rows a day; one old event a minute, for a day | 12 | 1,455 | 2.4 |
| 1,000 rows a day; one old event an hour, for a week | 12 | 322 | 14.5 |
| An import of 870 million rows, in order | 87 | 870 | 2.0 |
| An import of 87 million rows, in no order | 65 | 804 | 2.5 |
| An import of 870 million rows, in no order | 588 | 7,945 | 2.6 |

Live traffic alone costs nothing, since a day is merged before it is uploaded. But an imported history would take 2 to 2.6 times its space, for up to 90 days.

The number of objects is worse, and I had not expected it. One old event a minute leaves 2,000 archives a day, and each stays for 45 days on average.
That is about 185,000 objects for a partition that uses 350. In the timeline they would swell every checkpoint. Outside it, each new leader would read their footers to date them,
and each listing would take 185 requests. Every reader of `*.parquet` would also read each record several times, for good.

## Decision

Objects are still deleted after a merge, and the limit stays stated: use a backup to keep or clone a cluster.
Not merging objects at all was rejected on paper, since it leaves as many objects, and replays would have to read them all.
