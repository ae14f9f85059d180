# The archive's layout

The budget was 36 bytes and 1 µs for each event. All figures come from one shared AMD EPYC machine, where repeated runs
differed by up to a factor of two, so only comparisons within one table's run are close.

## Columns

One row group of 123,000 events of the standard load. Times are ns for each event.

| Column and encoding | Bytes | Write | Read | |
|---|---|---|---|---|
| `time`, delta | 1.94 | 8.0 | 3.0 | chosen: every replay reads it |
| `time`, byte-stream split and zstd | 1.39 | 9.8 | 5.1 | |
| `position`, delta | 1.84 | 8.0 | 3.0 | chosen |
| `position`, delta and zstd | 1.75 | 10.9 | 5.2 | |
| `position`, byte-stream split and zstd | 1.94 | 8.0 | 4.1 | |
| UUID as 16 plain bytes | 16.00 | 9.9 | 5.8 | chosen |
| `ip_v4`, plain | 4.00 | 3.7 | 2.0 | |
| `ip_v4`, byte-stream split and zstd | 4.00 | 6.4 | 2.3 | chosen: the generator's addresses are uniform, and real ones share prefixes |
| `user`, plain and zstd | 4.46 | 60.6 | 27.6 | chosen |
| `user`, delta lengths and zstd | 4.46 | 72.9 | 27.7 | |
| `campaign`, dictionary and zstd | 0.56 | 14.9 | 5.4 | chosen |

Sorting by advertiser makes `advertiser` almost free (0.01 bytes) and `campaign` cheap, and costs about 1.8 bytes of
`position`. Only text that prints back to the same bytes is packed, so uppercase UUIDs and `01.2.3.4` stay text.

## Where a step's time went

The first step decoded its whole log, 250 MB, and gathered each column in sorted order. The guess was that Parquet would
dominate. It was the gather: nine passes of cache misses.

| Under a profiler, ns for each event | Whole log at once | **2 MiB slices, packed, then reordered** |
|---|---|---|
| Gathering, coding and reordering columns | 820 | 340 |
| Writing Parquet | 230 | 165 |
| Joining entries | 90 | under 10 |
| Whole step | 1,860 | 1,450 |

Without the profiler a step takes 1.1 to 1.2 µs, which misses the budget. About a third of it is the definition itself.

## Halving a step

On a newer machine (EPYC family 26), for steps of 400,000 events. Profiled runs, ns for each event, under a varying load:

| | Start | Pack first, then fold | **Scatter into file order** |
|---|---|---|---|
| Remembering ids | 138 | 97 | 87 |
| Rules and tally | 111 | 21 | 18 |
| Gathering, coding and packing columns | 205 | 81 | 72 |
| Reordering | 131 | 110 | 40 |
| Writing Parquet | 172 | 129 | 125 |
| Whole step | 1,080 | 640 | 540 |

The first column shared its cores with other work; its writing, which did not change, shows by how much. Without a profiler
the start took 0.83 to 0.86.

- Each column is now coded or packed straight from the log's rows, in one native pass. The fold then sees dictionaries, and
  judges 200 user agents instead of 400,000. It also counts what the archive will hold, so the fast path's digest checks
  the packing.
- Reading records in file order misses the cache for nearly every small advertiser. Writing each to its place goes to one
  stream for each advertiser, and those fit in the cache.
- **Page faults were the surprise.** In a cluster a step still took 0.8 µs, half of it in the kernel, and those that
  happened to get warm pages took 0.44. One allocation with huge pages, and fewer temporary arrays, cut the faults by a
  third but not that time. Telling `malloc` to keep its memory, and Arrow to use `malloc`, did.

| One partition of the standard run, in a cluster | Steps and compaction, µs for each event |
|---|---|
| Start | 1.03, 0.94 |
| Returning freed memory | 1.00, 0.97 before the last changes, under more load; 0.72 after |
| **Keeping it** | 0.66 before them; 0.57, 0.60 after |

That is 40% less, not half. What is left, and not taken:

| Option | Gain for each event | Why not |
|---|---|---|
| Write pages ourselves, with `user` as lengths and bytes under a small zstd table (8 ns and 3.8 bytes, against 36 and 4.4) | About 50 ns, estimated | The archive is the only copy of the raw events, and a library writes it |
| Give the fold the keys that the index needs, instead of printing and hashing each id again | About 20 ns, estimated | It changes the fold's interface |
| `user` with delta lengths, through Arrow | 7 ns and 0.25 bytes | Another encoding to read |
| No compression for `publisher` and `server` | 3 ns, and more in a replay | 0.7 bytes |

## Compaction

| Merging archives | µs for each event |
|---|---|
| Decode, sort and write again (small files) | 1.1 to 1.4 |
| **Copy row groups as bytes, and write a new footer** | 0.04 |

pyarrow can't copy a row group, so `thrift.py` edits the footer. Files that average under 32,768 records are still
rewritten, because tiny row groups are slow to read.

A catalog-only simulation of a day found two faults in the first policy. A day looked quiet as soon as its newest files had
been merged, so it was merged to the end again and again (12 rewrites of each record, against 3 or 4). And sixteen
full-load files gave 16 million records, just too large to merge again, so a day kept 360 files instead of about 190.
