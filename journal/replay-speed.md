# Replay and recount speed

Million events per CPU-second, on one shared AMD EPYC machine. Runs of the same code differed by up to a factor of two
with the machine's load: the inner loop of a one-rule replay gave 30 when it was quiet, and whole replays 14 to 19 when not.

## Replay of busy minutes, with three lists and the click cap

Under a profiler, at a load average of 20 to 30.

| Change | Rate |
|---|---|
| Read every column that the rules name | 5.8 |
| Read a column when the definition asks for it, so `user` is read only for clicks | 7.5 |
| Match addresses as integers, instead of printing and parsing them | 10.2 |

Without the profiler the last is 13.2, and reading Parquet is over half of it. Reading columns one by one costs about 3 ns
more for each event than reading them together. Keeping the allocators from returning memory changed nothing (7.9 and 8.2).

Skipping row groups that a changed rule can't touch was not built. Rows are sorted by advertiser, so every large row group
holds nearly every publisher and user agent. Only a change to the click cap alone could skip much.

## Quiet minutes

With 1,400 events a minute, about four in ten make a row of counts. The tally's maps for each minute then cost 110 ns for
each event, against 14 on busy minutes.

| Option | Replay, four rules | Full recount | DuckDB |
|---|---|---|---|
| Tally | 2.9 | 3.5 | 2.5 |
| **A row for each record, summed by one sort** | 4.4 | 4.5 | 2.2 |

Sorting each row group by minute before tallying gained only 20 to 30% of that stage. Quiet history is still far from the
15 million of the target. What is left is spread evenly over reading, sorting and writing blocks.

## Full recount

| Finding duplicates | Rate, under a profiler |
|---|---|
| Sort 8 bytes of each id, sieve the ids again for the repeated ones, and match verdicts by position | 3.8 |
| **Sort hash and row number as one word, which names the suspects directly** | 6.6 |

The second run also had columns read on demand. Either way the definition judges only ids that occur twice, about 2% of
the records. Without the profiler the rate is 9.4 to 11.0, where DuckDB reaches 2.7 to 3.0 on the same files.

## Very quiet days

A row group costs a millisecond or two to read however small it is, and a file for each day means two groups for each day.
With 19,000 events a day:

| Archives for 90 days | Replay, four rules | Full recount |
|---|---|---|
| 91, one for each day | 1.6 | 1.9 |
| **12, each shared by 8 days** | 2.5 | 3.6 |

Longer periods would gain a little more, but a file is deleted only when all of it has expired, and it holds users' addresses.
