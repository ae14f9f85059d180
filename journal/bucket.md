# History in a bucket

## The problem

Ninety days at the full load are 95 TB, so 284 TB on three disks: about $26,000 a month at list prices, against $2,000 for
one copy in S3. But the slow path reads old files to judge late events, in the same job that closes windows. So the real
problem was to let that job use a bucket without ever depending on it.

## The library

`python -m experiments.s3_clients`, on MinIO over loopback, eight threads, two runs each on a busy machine:

| | pyarrow 27 | obstore 0.12 |
|---|---|---|
| Memory to load | 53 MiB, with pyarrow itself | 6 MiB |
| Upload of 256 MiB, CPU | 0.79 and 0.27 s | 0.33 and 0.28 s |
| Read of 2 KiB, CPU | 525 and 671 µs | 343 and 318 µs |
| Read of 256 KiB | 685 and 834 µs | 442 and 448 µs |
| Read of 8 MiB | 13.0 and 6.1 ms | 4.8 and 4.4 ms |
| Reads of 2 KiB a second | 3,853 and 2,933 | 1,639 and 5,402 |
| Server down, throttling, cutting replies, hung | An error each time | An error each time |

Rates were noise; CPU was not. obstore also reads a range without opening the object first, and has conditional writes,
which the backup needs. It had two traps:

- It doesn't know `AWS_EC2_METADATA_DISABLED`. `storage/bucket.py` refuses to build a client if that is set and there are no keys.
- **Its coroutines abort the process at exit.** The first version used them. One `kestrel backup` printed its message and
  died, and only on MinIO, which answers faster than moto. A three-line program then aborted in 19 of 120 runs on one core
  (PyO3/pyo3-async-runtimes#40). With blocking calls on threads that Python joins, 0 of 120 did. The price is that a
  process with a request to a hung bucket exits only when that times out, or is killed.

Uploads carry a SHA-256, since a bucket with Object Lock takes none without. `AWS_REQUEST_CHECKSUM_CALCULATION=when_required` drops it, for a store that refuses it.

## Closing never waits

Only the last option was built.

| Option | Why not |
|---|---|
| Keep indexes on the disks | They are 2.3 bytes an event: 19 TB in three copies, over the whole target. A hit needs the archive anyway. |
| Let the step read, with short timeouts | One step process serves all of a node's partitions, so one partition's late events would stall the others. |
| A cache on disk, filled by the node | The bytes would cross the loop that counts, and a replay would write 27 TB that it never reads again. |
| The step's cache raises `Fetching`, and fetches in the background | Chosen. |

The node runs the step again until all is there, and the step keeps its packed records meanwhile. It asks for a whole stage
at once (index footers, filter pages, archive footers, row groups), so the number of runs doesn't grow with the events.
When a window is waiting and the bucket is not quick enough, the files become *absent*, exactly as [lost ones](lost-files.md):
the records are archived unjudged, and a recount makes up for it. That needed no new kind of state. It is dear, so the first
limit, 0.75 s in all, became 0.5 s of silence or 2 s of progress: by arithmetic, a healthy S3 would have missed the first with
ten seconds' worth of late events. Past 256 absent files old events are refused, or an outage would end in recounting everything.

Those limits still let a failing bucket delay a window by 0.5 to 4 s. Holding at the first miss would end that, but a step
can't have fetched what a late event of the last instant needs. So a trickle would make files absent every minute with a
healthy bucket, and each absence costs a download, a recount, an alarm and the serving caches. That was not built. Instead
the late records get a step 3 s before a closing, and the leader reads one byte 1 s before it. A window waits only for a
bucket that answered within 0.25 s, and then 0.5 s in all. With ten late events for ten objects in the last 0.6 s, on moto,
on a busy machine:

| Closed to exact | Before | After |
|---|---|---|
| The bucket hangs; the events are held | 0.36 and 0.39 s | 0.07 and 0.06 s |
| The bucket works; they are judged | 0.12 s | 0.14 s |

A bucket that failed within that last second still cost up to 0.5 s, so the probe is gone, and a closing now *defers*.

### Deferring

A closing that meets `Fetching` runs again at once, and writes its old late records to one unjudged archive. The next step
takes them up as its own, and its `Cutover` drops that archive. That step may wait for the bucket as any other, and ends
in absences if the bucket stays silent. If a closing comes first, they are deferred again. The timeline describes the
archive with an `Absence`, so receipts, retention, compaction and uploads needed one line each. The switch of a replay
is refused meanwhile, since the replay would have counted those records and the next step would too.

Only minutes that no fold remembers are deferred. Otherwise a rebuilt fold would call an on-time copy of such a record saved.

These were thought through and not built:

| Option | Why not |
|---|---|
| Refuse or park old events for the last second | A request waits for all its events, so live senders would wait too. Refusals with a healthy bucket are worse. |
| Let exactness run ahead of the archive | Audits, invoices, backups, folds and replays all rest on one position. |
| A recount of only the advertisers' minutes | At the standard density that reads about 200 MB of ids for one event. The index needs 2 KiB for each row group. |

One wait of 5 s for each new file would have kept a trickle's step from ever ending on a hung bucket, now that closings no
longer force the issue. So after one such wait, files are absent at once until a step succeeds.

Three nodes, two partitions, 3 million events over 20 days in MinIO and nowhere else, 400 live and ten late events a
second, on a busy machine. One closing each, for the two partitions:

| | Closed to exact | Held |
|---|---|---|
| No late events | 0.33 and 0.35 s | |
| The bucket answers in 30 ms; an invoice and an audit right after the closing succeed | 0.42 and 0.47 s | No |
| It answers in 400 ms | 0.35 and 0.37 s | No |
| It hangs 0.3 s before the closing | 0.20 and 0.21 s | Yes |
| It throttles from 5 s before | 0.16 and 0.21 s | Yes |

Nothing was refused, and the audit then found all 2,113 late events and no difference.

An absence must not be mistaken for a loss. Only a 404 for the key (not for the bucket), a wrong size or a wrong checksum
makes a file `Unfetchable`; everything else is `BucketTrouble`, on which `accept-loss` fails.

## Deleting

The disks' collector deletes what the leader has never heard of. For an only copy that is too little proof: after a log has
gone back, an unknown object may be all that is left. So the log hears of an object *before* its upload (`Uploading`), and
keeps dropped objects until they are deleted. Nothing is ever deleted from a listing, and no mode is needed for disasters.
What can leak is an upload that a deposed leader finishes after the deletion.

`FileRef.bucket` holds the whole address, not a flag. That costs about 50 bytes a file, and spares workers any
configuration and the cluster any shared setting: nodes can get `--archive` one at a time.

A copy of a cluster's folders has its id, and neither can know which is the original. A nonce in the log would let whichever
deletes first win. Instead both sign an object every 30 s, and neither deletes while it sees the other.

## Backups

A backup has its own objects. In place of the folder's lock, the manifest is swapped on its ETag, and a backup deletes only
what was there when it began. Copying within the store would spare the trip through a gateway; it is not built.

## What was wrong

- Each file waited 90 s for its own upload. A trickle into one day keeps replacing its files by merges, so none would ever
  get that old. Found by reasoning; the wait is now the partition's.
- A restored cluster judges a file's age by its own clock, so the files that the backup's open windows need can be in the
  bucket already, and would never fit the step's cache. Folds are built from whole files.
- A test passed `s3://bucket/key` to show that addresses are refused. Once they were not, it would have called Amazon. The
  tests now drop every `AWS_*` variable and turn the metadata service off.

## Runs

`python -m benchmarks.bucket --events 2e7` is in `docs/performance.md`. In that run the replay took 8.0 s and the audit 44 s,
through a proxy in Python, at a load average over 20. An earlier run stopped at a mistake in the script, after uploading 16
objects with 9.2 requests for each million events.

DuckDB 1.5.1 with `httpfs` ran the documented audit on a cluster's objects in MinIO, and gave the cluster's totals (205
impressions and 35 clicks). The tests' DuckDB has no `httpfs`, so they read downloaded objects. Nothing has run on Amazon's S3,
and Spark has not read from a bucket: pyspark 4.3 has no S3A connector, and neither Debian nor conda-forge packages one. Its
default, vectorised reader read byte-identical copies of that cluster's 30 objects, with 3,030,000 records, and every column
equalled DuckDB's reading.

Under load: three nodes took 20,000 events/s from `kestrel bench --url` for 80 s, with 3 million events of history in MinIO,
replays, and one event in 1,000 up to six days late. Every 6 s the spare local copies were deleted, and the proxy chose among
working, hanging up, hanging, throttling, cutting and garbling. Every count was right and nothing was refused. Freshness p99
was 310 ms, closed to exact 0.42 s at most, and pending to saved 27 s at most. Garbled reads raised passing alarms about
damaged objects and about a copy of the cluster. A first try, with 12,000 advertisers and 15 days, was stopped without a
verdict, since its check was taking too long.
