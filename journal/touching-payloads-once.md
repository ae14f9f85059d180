# What large events cost, and what was cut

**Problem.** Events of 1.2 KB cost six times as much as standard ones, for four times the bytes. Three cores carried 95,000 a second.
The target was 1.5 times that, and the aim 2.5. **It is missed: 1.13 times at most**, on the only quiet machine.

Profiles are from `perf` and the ledger's sampler, under `python -m benchmarks.capacity RATE --shape fat`. Machine A is a crowded virtual
machine of family 26, on which [fresh pages are dear](direct-log.md) and the same code varied by two times. Machine B is a quiet one of family 25.

**The generator has only 1,024 different sets of unknown fields.** A batch's dictionary, or zstd, finds some of them again. Nothing here was
tuned to that, and codecs were compared on fields that never repeat.

## Before

On A, of 30 µs an event: 5.6 in the log's page cache, 4.7 in page faults, 2 in copies that the nodes made, and 5.1 in steps. Each fold copied the
unknown fields twice, and unpacked them if lz4 had shrunk them, without ever looking at them.

## Unknown fields travel apart

The gateway moves a batch's column `extra` into a frame of its own, compressed once. `Columns` unpacks that only when somebody asks for the
column. Small fields stay in the batch, where a repeated value is one byte. `python experiments/compressing_extras.py`, on A, for each event:

| | Tokens, 899 bytes: bytes | Compress; unpack, ns | Bid requests, 804 bytes: bytes | Compress; unpack, ns |
|---|---|---|---|---|
| lz4, which 0.4.0 skips for tokens | 824 | 1,008; 125 | 482 | 1,744; 281 |
| zstd -3, without Huffman coding | 817 | 1,133; 112 | 448 | 1,946; 534 |
| zstd 1 | 419 | 2,732; 616 | 331 | 2,886; 848 |
| **zstd, with a quicker search** | 419 | 2,398; 576 | 333 | 2,655; 779 |
| A quick lz4, and then only Huffman coding | 444 | 1,690; 644 | 403 | 1,988; 793 |

- **Compressing does not save CPU. It halves the bytes for about the same.** I had expected a clear gain. A byte costs about 4† ns on its way through
  the network and three logs, so 480 fewer just pay for zstd. On B, two overloaded clusters at once took 23.6 µs with zstd, and 24.5 with stored bytes.
- **The two passes would save about 4% of the CPU,** for a fifth more bytes of real fields, in three logs and between zones. Bytes cost more.
- **A sum, view or rule that names an unknown field** has each fold unpack the frame, at 0.6 to 0.8 µs an event. Before, that was 0 to 0.3.
- A batch from which a leader drops events is packed again in the old form. That is valid at every level, and seldom needed.
- The history check passed with `--bulky` through an upgrade from the real 0.4.0, with a downgrade on the way (seed 443).

## The other changes

| Change | Gain by itself |
|---|---|
| [A busy log bypasses the page cache](direct-log.md) | There |
| A node keeps 256 MiB of freed memory, not 32, and maps only buffers over 32 MiB, not 8 | Not resolved for standard events on B: 5.57 and 5.47 µs against 5.63 and 5.45 |
| Packing fetches values ahead also at a gateway | Turns of 30,000 standard events: 291 to 214 ns. Of 12,000: 218 to 200. Of 3,000: 183 to 190. |
| A batch's unknown fields are compressed as soon as they are gathered | Not timed alone |
| A step's texts grow in one buffer, and large ones are written and read back in pages of 2 MiB | Page faults 0.08 to 0.03 an event, and 155 MiB less at the peak. No gain in user time. The benchmark's archive grows by 2%, as each page finds the repeats anew. |
| Ids' keys are salted in the pass that hashes them | 40 to 31 ns, in each of three folds |

## Against 0.4.0

Machine B, with 32 GiB of its memory touched beforehand. One cluster ran at a time, since two fill its disk's bandwidth. The releases took turns, with
8 s of warm-up and 15 s measured, and each chose its next rate by its last result. The new release includes the slower streams and longer turns.
No time was stolen, and every count was right. Rates are thousands a second, and **bold** is carried.

| Version | Offered | Freshness p99, s | µs an event | Of that: nodes; serving; steps | GiB written; read, in a run |
|---|---|---|---|---|---|
| 0.4.0 | 110 | **0.21** | 21.9 | 13.0; 3.4; 5.4 | 9.6; 0.2 |
| | 130 | **0.33** | 20.9 | 12.8; 2.9; 5.1 | 11.5; 0.2 |
| | 140, twice | **0.62**, **0.32** | 21.1, 20.5 | 13.3, 12.4; 2.3, 2.8; 5.4, 5.2 | 12.1, 12.3; 0.2 |
| | 150 | **0.83** | 19.8 | 12.4; 2.0; 5.4 | 13.4; 0.2 |
| New | 170, five times | **0.99**, **0.76**, **0.70**, **0.80**, 1.30 | 17.4 to 17.5 | 10.4 to 10.9; 1.3 to 1.6; 5.0 to 5.5 | 9.5 to 10.1; 1.8 to 2.1 |
| New, with unknown fields inside their batch | 155 | **0.90** | 19.0 | 11.8; 1.8; 5.3 | 13.6; 3.1 |
| New, with the page cache | 155 | **0.73** | 18.9 | 11.3; 2.0; 5.5 | 9.1; 0.3 |

0.4.0 never failed, but had no core left at 150,000. An event takes 12% less CPU, and 37% fewer bytes of writes. Each of the two main changes gives
8% at most. They ran once, at a lower rate, which also raises the cost of an event. **Steps are no cheaper.**

**My wrong guess was that machine A's profile described the code.** A third of it was the price of fresh pages, and I removed most of that. B never paid
that price, so there 0.4.0 carries 150,000 and not 95,000. On A, in turn and under a load of 60 to 80, neither release carried its rate. Offered 80,000, 0.4.0
saved 87,000 and 58,000, at 33 and 50 µs. Offered 120,000, the new one saved 119,000 and 99,000, at 25 and 27 µs. That suggests a larger gain on such
a machine, but gives no capacity. No run lasted 90 s, and none had TLS.

## Tried and left

| Lever | Result |
|---|---|
| Read a peer's frame straight into its own buffer (`experiments/reading_in_place.patch`, `peer_reads.py`) | Two copies fewer, but under 10% of a receive, and 2% under TLS. **The cost is the first touch of cold memory, not the copy.** |
| Pack short values without a branch on whether they repeat (`experiments/branchless_packing.patch`) | None beyond fetching ahead. [The earlier journal](packed-batches.md) blamed that branch, but long turns wait for memory. |
| Smaller slices in a step: 1 MiB and 512 KiB | None |
| Trim the Python of `log/` and `partition/` | Not built. With `storage/` and `fastpath/` it is 310 of 4,700 ns, and no function has 1%. Longer turns cut it more. |
| Keep a stripe's columns between its fold and its count | Not built. It would save one unpacking, 50 ns, but hold 200 bytes an event until the home asks. |
| Send payloads without copying them into a message | Not built. It is 0.5 of 17.5 µs, and would change five files of the network. |

## What is left

On B at saturation, before the last three changes of the second table, the quicker search and slower streams. The floors are estimates for that machine.

| ns an event | 1.2 KB | Floor† | Standard | Floor† | Basis of the floor |
|---|---|---|---|---|---|
| Decoding and packing | 950 | 500 | 400 | 200 | One pass over the body, and one over the rows |
| Compressing at the gateway | 2,500 | 900 | 20 | 20 | Huffman coding alone |
| Messages between nodes, with the archives' copies | 2,300 | 900 | 300 | 100 | The kernel's two copies and two checksums |
| The node's threads: the log and files | 900 | 300 | 190 | 60 | One copy into an aligned buffer |
| Two folds | 700 | 250 | 600 | 250 | A hash insert and a cell, twice |
| Steps | 4,500 | 2,500 | 830 | 350 | zstd twice over, once back, and three copies |
| Requests, streams, and Python for each turn | 5,700 | | 2,700 | | |
| **All** | **17,560** | | **5,020** | | |

1.5 times on B needs about 13 µs. The largest item is that large fields are compressed twice and unpacked twice. An archive could keep the gateway's frames only by giving up its order by
advertiser, or by ceasing to be plain Parquet. [The first was done later](compressing-once.md). Next come sending without a copy, and grouping a standby's entries by their size without unknown fields.

† marks an estimate.
