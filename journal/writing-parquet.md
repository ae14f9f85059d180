# A second pass over a step's cost, and who writes Parquet

**Problem.** Steps cost 900 to 1,400 ns an event, against a budget of 550 and a floor of 300. **The budget is still missed.**

**Method.** `python -m benchmarks.steps --log FILE` runs one partition of the standard load for three minutes of log time, with
late events, closings and runs of ids. Each change ran twice beside its control, all four at once, on a busy EPYC of family 26.
Twins differ by up to 60 ns. A sampler that weighs each line by the thread's CPU time resolves smaller gains.

## What limits it

No part is large. A step makes about forty passes over 480,000 records, whose 50 MB fit no cache that a core has to itself, and
the same code costs 1.5 times as much when the other cores are busy. Before the changes, of 1,220 ns:

| Part | ns | Part | ns |
|---|---|---|---|
| Arrow's writer | 259 | Unpacking the log | 104 |
| Fold: ids 156, counts 57 | 214 | Reading back | 88 |
| Packing: dictionaries 86, keys 29 | 173 | Runs of ids | 59 |
| Putting rows in order: moving 150, sorting 46 | 196 | Late records | 33 |

Late records reach about 100 ns after ten minutes, once they have eight minutes of indexes to probe.

## Two designs for the largest part

| Four row groups, cold caches | ns | Bytes |
|---|---|---|
| Arrow, text as `PLAIN`, batches of 8,192 | 164 | 32.74 |
| Arrow, text as `DELTA_LENGTH_BYTE_ARRAY` | 154 | 32.49 |
| **The same, with a row group as one batch** | 146 | 32.46 |
| Kestrel's own pages and footer, in NumPy with a bit-packing kernel | 109 | 32.43 |

In whole steps the own writer gave 986 and 1,053 ns against 1,077 and 1,078. That is 5% of a step, and 0.5% of an event. It
would cost 270 lines, and Kestrel would then both write and read back the only copy of the raw events, so that a mistake
made on both sides would pass. **Arrow stays.** The writer is `experiments/own_parquet_writer.patch`. I had expected it to save 150 ns: its first version
saved nothing, because it built repeated runs for campaigns whose runs are two rows long.

[The last pass](cost-of-steps.md) left the lengths encoding aside, as needing another decoder. That took eight lines, and
the text is not copied. Spark 4.3, DuckDB 2.0 and Polars 2.2 read a file that joins old and new row groups.

## Each change by itself

| Change | With; without, ns | By line | |
|---|---|---|---|
| Text after its lengths (format 3), in large batches | 1,190, 1,249; 1,232, 1,233 | Decompressing 30 to 21 | Kept: also 0.26 bytes |
| Of that, the large batches | 1,062, 1,129; 1,170, 1,172 | | Kept |
| Each column is let go as it is moved, minutes are derived, text is fetched ahead, and the kernel codes repeated values | 1,121, 1,147; 1,165, 1,226 | Moving 150 to 110, dictionaries 86 to 71 | Kept |
| Sorting 32-bit words, slices of 2 MiB, and no copy of the filter's bits | 1,095, 1,106; 1,080, 1,124 | Sorting 24 to 14 | Kept, on the lines' evidence |
| Writers start their own writeback, in place of a thread that looked every 10 ms | Not in this harness | The thread was 3.6% of a worker's samples in a cluster | Kept |
| Folding 131,072 records at a time | 944, 965; 936, 954 | | Left: 10 MB less, and no quicker |
| A new run's filters in small pages | 948, 963; 955, 972 | | Left |

`perf` also showed 7% in clearing fresh huge pages for the tables of ids. That was mended in `counting/ids.py`, for all three folds.

All together, with the change to the ids, four runs beside four of the control averaged 1,112 ns against 1,257: **12% less**. That
leaves out the writeback thread. In a cluster with a third of the standard load, runs in turn went from 1,646 to 1,133, 1,174 and 1,174 ns,
but stages that had hardly changed fell by 10 to 15% between them too.

## Memory

At 67,000 events/s a worker's heap peaks near 85 MB for a step, and its ids take 80 to 120 MB. The harness went from 423 MB to
between 304 and 333. The changes above saved 15 to 20 of that, and the tables of ids the rest. Releasing the heap between steps would save up to 85 MB in each
worker, but touching it again costs 45 to 90 ns an event by [the measured price of a fresh page](cost-of-files.md), so it was not built.

## Not built

| Option | Why not |
|---|---|
| Row groups that each hold a stretch of the log, so that rows are sorted in the cache | Each group would name most campaigns. A replay hashes every group's dictionary, and a reader of one advertiser would open four times the groups. |
| One wide row for each record, moved once | Moving 64 bytes takes 19 ns, against 4 for each narrow column, but making and splitting the rows takes back the rest. |
| Judging late records by the fold's runs | It would spare most probes, but the fold doesn't look for late records in its runs, and the gain is under 50 ns. |
