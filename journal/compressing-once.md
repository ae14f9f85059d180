# Large unknown fields are compressed once

**Problem.** Three cores carried 1.13 times as many events of 1.2 KB as 0.4.0, and the target is 1.5. It is now 1.26. [The last pass](touching-payloads-once.md) left one large item:
a gateway compressed the unknown fields, and a step unpacked them, sorted them, compressed them again and unpacked them again.

Machine A is a crowded virtual machine of family 26. Machine B is of family 25, and runs nothing else, though its host does.

## What ends capacity

The CPU. On B, an overloaded cluster left 1 to 4% of its cores idle, and as much waiting for the disk. It moved 200 to 600 MB/s, and the disk takes 1,600.
At 120,000 events/s on A, the generator used 1.1 cores. Three clusters at once on B all fell far behind with a sixth of their cores idle, and I did not find out why.

## A gateway's frame is a page of the archive

The last pass had rejected this, since the archive would lose its order by advertiser. But **no reader relies on that order within a row group.** They
only skip row groups by it, and a step's file of such events has three.

- A gateway puts each value after its length, which is Parquet's `PLAIN`. The frame holds only the events of the batch's main minute, and no clicks, so it can lie in one row group.
- Arrow still writes all other columns and the footer. It gets an empty `extra`, the pages follow, and the footer is pointed at them.
- The step still reads everything back. It compares the pages with the log's bytes, unpacks them, and compares each text's length with the log's.
- Pages under 96 KiB, minutes under 2 MiB, clicks and stragglers take the old way.

Spark 4.3, DuckDB 2.0, Polars 2.2 and Arrow 27 read such files alike, also once they are joined.

`python -m experiments.copied_pages` runs both ways in turns, in one process. Two runs on A. Each cell has the new way, and then the old:

| Fields; events in a batch | A step, ns an event | Bytes an event | A replay, ns an event |
|---|---|---|---|
| The benchmark's; 555 | 3,671, 3,235; 7,653, 6,432 | 376; 355 | 149, 133; 122, 116 |
| Made-up bid requests; 555 | 3,906, 3,483; 9,450, 7,401 | 367; 363 | 141, 78; 108, 110 |
| The same; 130 | 4,662, 4,413; 8,955, 9,318 | 372; 363 | 87, 100; 112, 93 |

A step takes half the time, and its worker 129 MiB instead of 338. **The costs:**

- **The archive of such events grows by 1 to 6%.** The benchmark loses most, since it repeats 1,024 values, which a longer page finds more often.
  The gateway's search is that of zstd's level 1 again, which costs it about 150 ns. With the quicker one, the benchmark's archive took 406 bytes.
- **A replay of them may take a fifth longer,** since each row group names more campaigns. The runs disagree.
- **Reading `extra` for one large advertiser takes twice the CPU,** and three times the bytes from a disk or bucket. Pages without its events are not unpacked, so a small advertiser gains.
  For the benchmark's 1.2 million events, the largest advertiser took 872 ms against 447, the 50th 648 against 349, and the 1,500th 199 against 304.
- **A cluster with many gateways and logs gains less or nothing,** because its batches are small. At 50 events a batch, the Python for each page ate the whole gain.

## Replicas fill the pages from their own logs

A replica already has nine tenths of such an archive. It reads the list of pages in the footer, takes them from its log, and pulls the rest. The copy must pass the file's
checksum, and is pulled whole if it doesn't. No message changed.

My first version took pages only from memory. Its tests passed, and a profile of a cluster showed no gain: at these rates a node holds about five seconds of its log,
and a step's oldest entries are older. They are now read from the log's files.

Two clusters on A shared five cores, under TLS, with 60,000 events/s offered to each for 40 s. Both were overloaded, in both pairs of runs:

| | From the log | Pulled whole |
|---|---|---|
| All traffic, the senders' included, GB | 6.63, 6.59 | 8.02, 7.86 |
| µs an event | 45.1, 39.1 | 42.1, 41.4 |

**That is about 550 bytes an event less between nodes, but no gain in CPU that I could resolve.** I had expected 5%. Reading the log and joining the pieces cost about what loopback did.
It stays for the bytes, which cost money between zones. In exchange, each replica of a busy log reads up to 400 bytes an event from its disk, and holds a step's pages while it copies.

## Other changes

| Change | Gain by itself, on A |
|---|---|
| A batch's columns are packed 128 values at a time: first their places, then their hashes, then the branches | Standard events: 221 to 174 ns. 1.2 KB: 270 to 245. |
| The decoder fetches the room for the next rows ahead | 204 to 195 ns. 393 to 361. |
| One Python frame fewer for each body, and fewer calls for each page | Not timed alone |

## Tried and left

| Lever | Result |
|---|---|
| zstd's search in longer strides, with Huffman coding forced on | Strides of 4 save a tenth of the compression for 2% more bytes of bid requests, and strides of 8 a quarter for 7%. It needs an experimental parameter, which our binding lacks. |
| A larger table for that search | 6% fewer bytes for the benchmark and none for bid requests, at 15% more time |
| `-march=x86-64-v3`, or link-time optimization | 0 to 4% of decoding, packing and unpacking |
| Read pages back without unpacking them | Not built. It would save 3% of all, but publish bytes that nobody has ever unpacked. |
| Compress each event by itself, so that the order could stay | Not built. Most of what real fields gain comes from their neighbours. |

## Against 0.4.0

**Events of 1.2 KB reach 1.26 times, so the target is missed. Standard events show no gain in these runs.**

`python -m benchmarks.capacity RATE` on B, with 60 GiB of its memory touched beforehand. The releases took turns for five rounds. Each round ran three clusters at once on ten cores each,
which seems to slow them all, and chose its rates by the last results. Every count was right. Cells have thousands of events/s, freshness p99 in s, and µs an event. **Bold** is carried.

| Round | 1.2 KB, 0.4.0 | 1.2 KB, new | Standard, 0.4.0, twice | Standard, new | Standard, new, TLS |
|---|---|---|---|---|---|
| 1 | **125**; 0.84; 21.3 | 175; 28.5; 17.1 ‡ | **430**; 0.67; 6.18 and **480**; 0.70; 5.62 | 560; 1.09; 5.12 ‡ | 500; 1.90; 5.30 ‡ |
| 2 | **132**; 0.87; 19.9 | **157**; 0.91; 18.2 | **455**; 0.64; 5.70 and **508**; 0.80; 5.05 | **532**; 0.86; 5.16 | **475**; 0.73; 5.60 |
| 3 | 139; 3.29; 21.2 ‡ | **166**; 0.89; 16.7 | **482**; 0.95; 5.70 and 538; 1.34; 5.35 ‡ | 563; 1.23; 5.01 | **503**; 0.70; 5.32 |
| 4 | **125**; 0.61; 21.6 | 175; 1.90; 17.0 | **510**; 0.64; 5.32 and **511**; 0.72; 5.26 | 534; 1.65; 5.30 | **533**; 0.68; 5.08 |
| 5 | **132**; 0.73; 21.1 | **166**; 0.87; 17.1 | **540**; 0.94; 5.19 and 541; 1.03; 5.17 | 507; 1.07; 5.18 | 564; 1.11; 4.95 |

‡ The host stole 16 to 26 s of CPU time in that round, and at most 2.5 s in the others. A run under TLS warms up for longer, so it was measured mostly after its neighbours' load had ended.

- **Steps gained far less here than by themselves:** 3.2 to 3.6 µs an event, against 3.4 to 4.1. They yield to live work, so 0.4.0 may leave more of its steps until after so short a run. I did not check that,
  and no run lasted 90 s. The node's own process takes 12 µs, against 14.
- **The plain run at 507,000 failed with 0.4 cores to spare,** and a median acknowledgement of 80 ms. Something else than the sum of CPU cost its freshness, and I did not find it.
- In an earlier call, one cluster at a time and before replicas used their logs, the host stole 36 to 82 s in four of six runs. 0.4.0 failed at 130 and 115, and the new code at 180 and 160. In the two quiet
  runs, 0.4.0 carried 100 and the new code 140.

Closed to exact and restarts were not timed again. A standard event still takes 32.8 bytes in the archive.

## Faults

The history check's load makes no page large enough. So it ran on a copy in which every frame was a page, and replicas filled every archive over 20 KB: seed 444, 200 s, `--bulky`,
with power cuts, flipped bits, hung workers and a rolling restart. Every promise held, at the first try. So it did with seed 445 and `--spread`, once pages were read from the log's files.
The native code passed 1,400 seeds of the fuzzer under the sanitizers.

## What is left

From a profile of 128,000 events/s on A, whose cores were then slower than B's. The floors are estimates for that machine.

| ns for an event of 1.2 KB | Now | Floor | Basis of the floor |
|---|---|---|---|
| Compressing at the gateway | 2,700 | 900 | Huffman coding alone |
| Decoding and packing | 1,400 | 500 | One pass over the body while it is in the cache, and one over the rows |
| Messages between nodes | 2,100 | 700 | The kernel's two copies and two checksums |
| The node's threads: the log and files | 1,600 | 400 | One copy into an aligned buffer |
| Two folds | 1,800 | 400 | A hash insert and a cell, twice, with warm caches |
| Steps | 3,800 | 1,500 | A standard event's step, one unpacking and three checksums |
| Requests, streams, and Python for each turn | 9,300 | | |
| **All** | **22,700** | | |

In order:

1. A turn reads 6 MiB of bodies before it decodes the first, and writes 5 MiB of rows before it packs them. Both outgrow a core's cache, and so does everything that the folds need next.
2. The gateway's search for repeats is half of the compression, and finds little in tokens.
3. Compaction joins these archives, which copies each byte to three disks again. They could count as full sooner.
4. Small batches could share a page, as several zstd frames in a row. Each reader would have to be tried on that.
