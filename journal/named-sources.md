# Named sources

## The problem

A made id hashes the file's first row, the row and its number. A sorted or edited file therefore counts again. Release 0.4.0
compared each row with the log and guessed, from statistics, whether a similar row was new. A dozen bug files mend that guess, and
[125](bugs/bug-125-made-ids-shift.md) and [314](bugs/bug-314-edit-at-the-edge-in-seconds.md) show cases that no rule can decide: two histories with
different right counts leave the same file and the same log. It also needed an admin's token, and did not see imports on other machines.

Only the user knows whether two files are one. So now the user names the source, and the cluster remembers its digest.

## The design

A row is *taken* once an import has recorded that it will send it. Three rules follow.

1. **Record first, send afterwards.** The record is a compare-and-swap on the source's version. So whatever is killed or races, every
   row that was sent is taken.
2. **A taken row never changes,** nor does its id. Sending it again is a duplicate. Each run sends all taken rows, which finishes a killed one.
3. **A row that is not taken has never been sent,** so it may become anything.

The fingerprint holds the first row's digest, the number of rows, a bitmap of those not taken, the flags' digests, and sums of the taken
rows' hashes in 16 blocks. Sums can be merged as a file grows, and can leave out any row. The blocks only serve the error message.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the record lives | Partition 0's timeline. Takeovers, backups and `--recover-metadata` then need no code of their own. | etcd's watched keys are mirrored by every node, and its other keys are lost with it. A partition chosen by name can't compare a new source with all others in one step. |
| Rows that the cluster would reject | The loader learns the admitted times and types, and rejects such rows itself. | Marking them after the cluster's answer. A rival import may have had the same row accepted a moment later, and mending it would then count it twice. [Bug 568](bugs/bug-568-row-rejected-by-its-partition.md) added this for an import without a rival. |
| A file that changes between record and send | It is read once, and its events wait in a compressed temporary file. | Reading it twice converts everything twice, and can stop half way. |
| Other flags than the first time | Allowed if the taken rows' events stay the same, apart from the salt, `--set`, `--tz` and `--shift` | Refusing all. `--value` and `--clean` are how rejected rows are usually mended. |
| What is always compared | Id, type, advertiser, campaign and time, and the Parquet columns that ids don't cover | Whole events. A fix like [364](bugs/bug-364-cloudfront-agent-encoded-twice.md), or a new Arrow that spells floats otherwise, would refuse every known source. They are compared only if flags differ. Ids alone would miss a header whose names were swapped. |
| Spans of 12,000 advertisers, 288 KB a source | 16 MiB in all. Past that, the oldest sources keep one span for all advertisers, which only refuses more. | A new kind of file. It would be exact, but needs rules for its loss. Try it if users meet the limit. |

These were reasoned, and only the chosen ones were built.

## What was nearly wrong

- A backup copied partitions in any order, so it could hold events without their source. It now copies partition 0 last.
- The admitted times were asked for once. Rows that a slow pipe wrote minutes later would have been "in the future". The loader now advances them.
- Arrow's `group_by` found the spans. A 100-row import took 1.31 to 1.50 s, beside 0.97 to 1.46 for 0.4.0. It uses NumPy now.
- Asking for each file's source in turn made 1,000 small files take 36 s, of which reading them is 6. It asks 16 at a time now.
- 0.4.0 cleaned and sent rows that are now rejected. Mending one after `--imported-before` would count it again, so that run is refused without `--clean` or `--verbatim`.

## Measurements

`kestrel send` of new CSV files with uneven advertisers, into each release's own three nodes, in turn. The largest advertiser's count was
checked after each run. The machine was shared, with a load of 27 to 44 on 24 cores, so differences under a second mean little. Seconds:

| File | 0.4.0 | With sources |
|---|---|---|
| 100 rows with ids | 1.21, 1.30, 1.14 | 1.09, 1.44, 0.94 |
| 100 rows, made ids | 0.91, 1.03, 0.98 | 0.98, 1.18, 0.99 |
| 300 files of 20 rows, made ids | 10.0, 11.5, 10.2 | 6.7, 7.0, 6.3 |
| A million rows with ids | 3.28, 2.86, 3.10 | 3.84, 3.07, 3.64 |
| The same in gzip, now checked first | 4.45, 4.10, 4.09 | 3.65, 4.44, 5.75 |
| A million rows, made ids | 15.3, 14.9, 15.0 | 5.43, 4.85, 4.20 |
| The same file again | 24.4, 22.6, 22.9 | 5.14, 4.53, 4.31 |

A claim decodes all sources, on a thread of the leader: 0.01 s of CPU with 100 of them, 0.49 s with 45,000, and 0.36 s with 55 that have 12,000
advertisers each. What that costs live traffic was not measured.

## Tests

`tests/loading/test_source_histories.py` runs the real loader and registry through seeded appends, mends, edits, sorts, kills, repeated
requests and races, beside a model that says which files must be taken. It caught each of six planted bugs: no kept first row, no
compare-and-swap, no comparison, expired rows set free, future rows taken, and sending from the file in place of the temporary one.

Once, three importers raced for 100 s with two rival orders of growing files, while partition 0's leader was killed 5 times, wiped 6 times and
paused twice. Of 105 imports, 42 were killed, 34 refused and 29 finished. Each of nine sources then took exactly one order, and counted exactly its 240,000 rows.

## What it can't do

- A copy under a new name and salt counts again, and so does a sorted copy in the same command as its original. The user has said that they differ.
- Bugs [563](bugs/bug-563-source-grew-into-another.md) and [568](bugs/bug-568-row-rejected-by-its-partition.md) were once listed here as limits. Their files say what remains.
- Nothing lists or forgets a source on request.

## Lines of code

This work, [cleaning](cleaning-is-declared.md), [tokens after a restore](tokens-after-a-restore.md) and [opening plugins](opening-plugins.md) were to leave the source 1,000 lines shorter.
**That was missed.** These counts include all other changes to the same files.

| | 0.4.0 | 0.5.0 | Change |
|---|---|---|---|
| `loading/` | 4,413 | 3,991 | -422 |
| `audit/` | 1,005 | 783 | -222 |
| `backup/` | 1,678 | 1,706 | +28 |
| `counting/sandbox.py` | 386 | 335 | -51 |
| Those four | 7,482 | 6,815 | -667 |
| What replaces the guesses: `sources/` and `counting/opening.py` | 0 | 424 | +424 |
| `previous/`, which took over `billing/uncleaned.py` and parts of `audit/` | 105 | 462 | +357 |
| All | 7,587 | 7,701 | +114 |

The loaders' lookalikes and questions about spelling are gone. So are `loading/former.py`, a restore's inference about tokens, and the sandbox's altered values and allowance for loading.
Two things stay. `previous/` answers 0.4.0's loaders until an upgrade is finished, so only the next release can delete it. And the sandbox still ends `open` with one call on a bare
event, which keeps a library's first use from counting against a real event.
