# Loading with less CPU

[One reader for each value](one-reader-for-each-value.md) made `import` and `consume` slower than in 0.7.0. A profile showed that converting was only about 2 s of the 6 s that
300,000 rows of CSV took. Starting took over 1 s, and much of the rest went to eight converting threads that woke each other for the interpreter's lock.

## Measuring

The 14 cores had a load of 30 to 70, and one program's CPU time varied by 60% from minute to minute. Small gains showed only when the variants ran at the same time, pinned to one core,
so that all met the same noise. Figures in one row below were taken so, and can't be compared with another row's.

## Each change's own gain

In µs of CPU for each row, on one thread and without a cluster. "Without" is the new code with only that change taken out.

| Change | Input | Without | With |
|---|---|---|---|
| Sums, views and misspelt keys are looked for among the unknown members, which the decoder has set aside | CSV | 7.0 | 6.3 |
| | NDJSON | 5.0 | 3.8 |
| A column is trimmed only if some value's first or last byte may be white space | NDJSON | 4.5 | 3.8 |
| | CSV | 6.35 | 6.26 |
| A decoded column is gathered once | NDJSON | 4.2 | 3.8 |
| The search for the least id converts only the parts that may hold it | CSV with `--tz`, read twice | 10.1 | 9.5 |
| | NDJSON with `--tz`, read twice | 16.6 | 12.7 |
| Of that: an id under its exact name needs no splitting | | 14.2 | 12.7 |
| A text file of up to 200 MB waits in memory for that search, and is read once | CSV with `--tz` | 9.5 | 7.4 |
| | NDJSON with `--tz` | 12.0 | 10.3 |
| The search for decimal marks converts only the parts that may add one | CSV with three places | 11.2 | 9.2 |
| 64 messages are decoded together, in place of 200 | Avro's decoding | 10.0 | 8.9 |
| | Protobuf's decoding | 4.1 | 3.5 |
| Protobuf's messages are parsed as one list | Protobuf's decoding | 5.1 | 4.1 |

The garbage collector no longer visits what a command imports. A dry run of 2,000 rows takes 0.63 s in place of 1.05.

Two threads convert, in place of one for each request. With a cluster, and with `mallopt` in both, 300,000 rows took 6.8, 7.1 and 7.4 s with eight, and 5.5, 5.1 and 5.1 s with one.
Two were not timed by themselves. They leave room for an idle machine, whose wall time could not be measured.

These were not timed by themselves either: decoding a part once and not again for each request, passing over the gaps of sums that lie outside a part's minutes, `memchr` for escapes,
checking UTF-8 in place, and fewer copies.

## What gained nothing

| Try | Result |
|---|---|
| `mallopt`, as nodes use it, and the system's allocator for Arrow | 133,000 and 135,000 page faults in a consumer, against 128,000 |
| Searching a whole piece for a later header before searching its lines | 6.26 µs against 6.41 |
| Interned type names and a bound `read` for fastavro | It seemed to gain 15% in turn, and lost 4% on a shared core. |
| Shorter keys between Avro's messages, or 1,000 messages together | 10.7 and 11.2 µs against 10.5 |

Two thirds of Avro's path is now decoding, nearly all of it in fastavro. Only a decoder of our own would change that.

## Beside 0.7.0

The two commands ran in turn, three times, against one local cluster with a sum. Except where it says otherwise, the data had other seeds and another shape than the profiles:
numeric ids, quoted cells, accents, missing users and two more columns.

| Import | CPU in s, 0.7.0 | Now | Wall in s, 0.7.0 | Now |
|---|---|---|---|---|
| CSV, 300,000 rows | 4.6, 5.0, 4.3 | 3.9, 3.4, 3.8 | 12, 16, 13 | 13, 12, 12 |
| CSV with `--tz` | 4.3, 4.2, 4.9 | 3.9, 3.7, 4.0 | 11, 9, 16 | 13, 15, 13 |
| CSV with three places and no `--decimal` | 4.4, 4.8, 4.6 | 4.7, 4.6, 4.5 | 11, 14, 11 | 16, 18, 13 |
| NDJSON | 4.4, 4.5, 4.6 | 2.8, 3.3, 2.9 | 10, 10, 12 | 9, 10, 8 |
| NDJSON with `--tz` | 6.1, 6.0, 5.9 | 4.9, 5.0, 4.6 | 7, 8, 8 | 7, 7, 7 |
| Parquet | 3.9, 3.2, 3.3 | 3.1, 2.7, 2.6 | 10, 8, 6 | 11, 10, 8 |
| CSV with `--tz`, a million rows of the profiles' shape, read twice | 13.1, 14.0, 13.0 | 13.6, 12.2, 14.1 | 17, 23, 22 | 21, 24, 34 |
| CSV with `--tz`, 2,000 rows | 1.24, 1.26, 1.45 | 1.12, 0.90, 1.01 | 1.7, 1.6, 1.9 | 1.8, 1.1, 1.6 |
| NDJSON, 2,000 rows | 1.21, 1.25, 1.39 | 0.90, 0.96, 1.06 | 1.6, 1.4, 1.9 | 1.4, 1.4, 1.6 |
| Parquet, 2,000 rows | 0.94, 1.30, 1.14 | 0.93, 0.85, 1.03 | 1.1, 1.5, 1.6 | 1.5, 1.1, 1.5 |

A file that is read twice is only level with 0.7.0 in CPU. Several wall times are worse: a second reading comes before the first request, and the cluster still answers a second look-up.

| `consume` | 0.7.0 | Now |
|---|---|---|
| Avro, thousands of events for each CPU-second, over 300,000 | 90, 85, 61 | 84, 74, 64 |
| The same runs' whole CPU time in s, with the start and the last look-up | 4.3, 4.7, 6.2 | 4.4, 4.8, 5.6 |
| Protobuf, thousands for each CPU-second | 96, 74, 85 | 110, 93, 91 |
| The same runs' whole CPU time | 4.4, 5.5, 4.7 | 3.7, 4.6, 4.6 |
| JSON, thousands for each CPU-second, before UTF-8 was checked in place | 112, 115, 120 | 103, 118, 122 |
| Avro, whole CPU time for 2,000 events | 1.44, 1.35, 1.48 | 1.01, 0.88, 1.11 |
| Protobuf, the same | 1.33, 1.47, 1.30 | 1.35, 1.35, 1.25 |

On a shared core, decoding and converting took 13.1 µs for Avro against 0.7.0's 14.5, and 7.9 for Protobuf against 9.8. The whole command does not show that gain for Avro.

No result changed. 500 seeded files and topics with flaws, under random flags, gave the same events, rejects, errors, digests and least rows before and after.

## Size

The aim of 5,826 lines **was missed again: `loading/` has 6,210,** up from 6,166. `duplicates` finds no repeated logic in it, even at three lines.
What was repeated by eye is gone: two loops that rewrote JSON, two ways to list a consumer's rejects, three tests of an unended line, a second decoding when spooled rows were barred, and the
branches for clusters below level 7. The faster paths and the fixes of bugs 2069 and 2280 added more than that. What else could go saves time, or keeps stored digests valid.
