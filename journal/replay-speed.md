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

## Quiet minutes

With 1,400 events a minute, about four in ten make a row of counts. The tally's maps for each minute then cost 110 ns for
each event, against 14 on busy minutes.

| Option | Replay, four rules | Full recount | DuckDB |
|---|---|---|---|
| Tally | 2.9 | 3.5 | 2.5 |
| **A row for each record, summed by one sort** | 4.4 | 4.5 | 2.2 |

Sorting each row group by minute before tallying gained only 20 to 30% of that stage. The next section replaced both.

## One way to sum, at any density

A billion events in 90 days are only about 1,300 a minute in each of six partitions, so quiet minutes are what a large
test measures. Each row adds to those above it. Four lists and the click cap, at a load average of 16 to 26:

| Change | Busy minutes | 1,400 a minute | 13 a minute |
|---|---|---|---|
| Start: a tally for busy minutes, an Arrow row for each record of quiet ones | 13.9 to 17.2 | 3.8 | 2.8 |
| One word for each record (campaign's rank, minute, kind), sorted and counted; roll-ups counted before they are summed | 12.8 | 5.5 | 3.9 |
| Bands of 500,000 records, not 65,000; one page for each column; no I/O thread; one zstd context for blocks | 16.5 to 21.0 | 10.8 | 5.1 to 5.9 |
| Rows of 32 bits; campaigns numbered without branches; `time` unread in a group of one minute; a smaller zstd table | 21.9 | 12.3 | 5.2 |
| Quiet tasks end with their 32 days, so they split no archive (another run, on a quieter machine) | 22.3 | 11.2 | 8.0 |

Sorting is no quicker than the tally on busy minutes, but it leaves one path instead of two. Run alternately with the
standard four rules at 1,400 a minute, the start gave 5.6 and 5.1, and the end 13.0 and 13.8.

The third row held three surprises, all found with `perf` and invisible to a Python profiler:

- Arrow makes a zstd context for every page. That took 4 to 5% of a replay, probably because it runs `cpuid`, which traps
  in a virtual machine. Parquet's default of 20,000 rows in a page multiplied it.
- `ParquetReader.open` buffers ahead by default, through another thread. Switching to it and back took 4 to 6%.
- A row group of 65,000 quiet records named 12,000 campaigns, each of which is decompressed, hashed by Arrow and hashed
  again by Kestrel. A larger band is cut by advertiser, so each group names fewer.

At 1,400 a minute, reading Parquet is now 28% of a replay, writing blocks about 35%, and summing about 20%. The target of
15 million is met on busy minutes and missed there. These would each close part of the gap:

| Not taken | Gain for each event | Price |
|---|---|---|
| LZ4 for `publisher` and `server` | 3.5 ns of 85 | 0.3 bytes an event, in three copies for 90 days |
| LZ4 for block pages (28 ms against 68) | 7 ns | Pages 42% larger, and a second block format |
| zstd level -5 for block pages (48 ms) | 3 ns | Pages 50% larger |
| No compression for the five dictionary columns | 4.7 ns | 2 bytes an event |

A dictionary over 1 MiB made Parquet fall back to plain text. Lifting that limit took a step with unique user agents from
2,059 to 1,532 ns an event, and its replay from 560 to 486, in a pair of runs whose standard rows differed by 5 and 17%.

## Reading pages without Arrow, and the rest of a flat profile

On a newer machine (EPYC family 26), with the rules of `kestrel bench`. The start took 75 ns an event at 1,400 a minute:
22 in Arrow's reader, 20 in writing pages of blocks, 13 in numbering and summing, and 7 in roll-ups.
`experiments/replay_choices.py` undoes one choice at a time, in turns:

| | Busy minutes | 1,400 a minute | 3 a minute |
|---|---|---|---|
| The start (another run) | 23.1 to 24.2 | 13.3 to 15.0 | 4.9 to 5.6 |
| **As built** | 47.9 | 23.6 | 7.8 |
| Arrow reads the archive | 34.0 | 18.8 | 5.8 |
| Huffman coding in blocks | 47.9 | 22.9 | 7.3 |
| Roll-ups at a third of the rows, not a sixth | 47.2 | 21.1 | 7.6 |
| Busy minutes are sorted too, not counted in a table | 39.4 | 23.6 | 7.9 |

Native loops for roll-ups and for narrowing a page's integers replaced their NumPy versions, and can't be undone there.

- **Arrow's reader** hashes every dictionary value again, which costs most on small row groups. Ours first fell back to
  Arrow's for any page that it did not accept. Flipping each bit of a row group's pages, and some of the footer's (24,340
  files), showed why not: Arrow gave wrong values for 3 and out-of-range codes or bad text for 52, as page headers have no
  checksum. That had been so all along. Our first strict reader still gave 9 wrong columns, by reading values as levels.
  It now checks levels against the header and the schema, and gives none.
- **The footer.** Decoding all of it into Python objects took 120 ms for 400 row groups, against Arrow's 3. Decoding four
  fields of each column takes 11.
- **64-bit words.** In a cluster, the last task held the quiet days of its period and today's busy minutes. Their span
  needed 33 bits, so millions of records sorted at half speed. No benchmark without a cluster mixed the two. A busy day now
  begins a task.
- **A table for busy minutes** returns beside the sort, but only from a minute's second dense row group: each cell takes
  several NumPy passes at the end, which a quieter minute would not repay.
- **Numbering campaigns with a branch** beat the version without one (3.7 ns against 4.8), the opposite of the older
  machine's result. Probably the store to a hot campaign's slot had made each record wait for the last.

In clusters on three cores, as `kestrel bench` reports it. [The archive](figures-of-0.2.0.md#the-slow-path) has the flags.

| | One partition of the standard run | Three days of a billion events |
|---|---|---|
| Start | 12.2, 14.2 | 11.6, 14.5 |
| Own page reader, before the table and the sixth | 17.9, 17.7, 16.5; 18.2 keeping freed memory | |
| As built, but returning freed memory | 23.7 | |
| **As built** | 28.7, 27.1 | 23.3, 25.3 |

Runs differ by a fifth with the machine's load, and with how much of a run passes before its cutover. Outside
`count_range`, a task costs its worker nothing measurable: pickling, and dropping files from the page cache, which in tmpfs
does nothing. A real disk was not measured.

The aim of 30 million is missed at 1,400 a minute. Nothing is left above a twelfth of that profile: compressing pages,
numbering campaigns, sorting, roll-ups, summing, unpacking codes, zstd and CRCs take 3 to 8% each. At 3 a minute the cost
is for each campaign in each task, an estimated 250 ns to number, sort, encode and compress its key. A block format with coded
keys and one byte for a usual row would attack both, but nodes of two releases could not read each other's blocks.

## Skipping, and counting only the difference

`experiments/replay_skipping.py` reads only the columns of the changed rules, skips a row group in which they match
nothing, and judges the matching records and all clicks under both epochs. It writes nothing, so its rates are upper bounds.

| Change to the standard rules | Records skipped | Busy minutes: in full; difference | 1,400 a minute: in full; difference |
|---|---|---|---|
| The click cap alone | 98% | 21.8; 97.2 | 14.2; 96.7 |
| A publisher that never occurs | 98% | 18.4; 68.8 | 14.2; 53.0 |
| The rarest of 5,000 publishers | 0 to 1% | 26.8; 41.0 | 14.1; 29.1 |
| Every rule, as in `kestrel bench` | 0% | 24.9; 27.1 | 11.6; 18.8 |

Rows are sorted by advertiser, so every row group holds nearly every publisher, and a fix for real fraud skips nothing.
What is left of the gain is from not writing blocks. But a difference must either be merged with the old blocks, which
costs that writing after all, or stay on top of them. Then an epoch's counts would depend on all epochs before it, a switch
could no longer retract by hiding, and a replay would keep any error in the old blocks. Replays therefore count in full.
Operators who mostly change the click cap would gain four to seven times, and it would be worth building for them.

With the page reader and the newer machine, changing every rule gives 50.1 in full against 48.0 on busy minutes, and 21.7
against 33.8 at 1,400 a minute. The click cap alone still gains four to five times.

## A step's list of files

With a full-size catalog of 38,000 entries, selecting and pickling them all held the node's loop for 64 ms in every step.

| Option | |
|---|---|
| The worker keeps the catalog, and is sent changes | Not built: a second copy to keep right across restarts and changes of holders |
| **Send the last hour's files; the step asks for older minutes, and keeps its records meanwhile** | 1.0 ms, which is one pass over the catalog |

Planning a compaction (10 ms) and encoding a checkpoint (7 ms) still walk all of it.

## Full recount

| Finding duplicates | Rate, under a profiler |
|---|---|
| Sort 8 bytes of each id, sieve the ids again for the repeated ones, and match verdicts by position | 3.8 |
| **Sort hash and row number as one word, which names the suspects directly** | 6.6 |

The second run also had columns read on demand. Either way the definition judges only ids that occur twice, about 2% of
the records. Without the profiler the rate is 9.4 to 11.0, where DuckDB reaches 2.7 to 3.0 on the same files.

## The DuckDB query at size

Under the rules of `kestrel bench`, on a million records and one thread:

| Query | µs for each event | Memory |
|---|---|---|
| A window over all records; every record against every network and word | 9.6 | 1.1 GB |
| **A window over ids that occur twice; networks joined by their /16; each user agent judged once** | 0.75 | 0.6 GB |

Files that compaction has replaced make every id occur twice, which sends every record through the window, until they
are deleted.

For `checks/duckdb_recount.py`, the guess was that 1.5 billion mostly empty windows could not be fetched. One costs the
reader about 2.6 µs, so it fetches them all. Skipping those that DuckDB finds empty would have saved little: even the smallest
advertiser has an event every quarter of an hour.

## Very quiet days

A row group costs a millisecond or two to read however small it is, and a file for each day means two groups for each day.
With 19,000 events a day:

| Archives for 90 days | Replay, four rules | Full recount |
|---|---|---|
| 91, one for each day | 1.6 | 1.9 |
| **12, each shared by 8 days** | 2.5 | 3.6 |

Longer periods would gain a little more, but a file is deleted only when all of it has expired, and it holds users' addresses.
