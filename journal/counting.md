# Decoding, remembering ids and tallying

The figures before [the second pass](#the-second-pass) describe the first design. They come from one 32-vCPU AMD EPYC
virtual machine while other work kept its load average between 11 and 38. The same code varied by 20% or more from run
to run, so only large gaps mean anything.

## Decoding

Bodies arrive 33 events at a time, and a bad event must be rejected alone, with a reason.
`experiments/decoding.py`, standard events, median of five:

| Option | ns an event | |
|---|---|---|
| Own scanner, to routed rows and columns | 289 | chosen |
| `pyarrow.json`, one call for 80 requests | 1,231 | no routing or checks; one bad line fails all 80 |
| msgspec structs, then Arrow arrays | 1,385 | the same |
| `pyarrow.json`, one call for each request | 14,102 | |

The scanner writes rows, not Arrow batches, because rows from many gateways join by concatenation and followers store
them unread. Columns point into the rows, so a fold copies no text.

The first scanner took about 350 ns in `benchmarks/fast_path.py`. Inlining string reads with SSE2, parsing a value
straight into its slot, a shortcut for 13-digit times and fixed-size copies brought it to about 260 ns.

## Remembering ids

`experiments/remembering_ids.py`, 4 million keys in batches of 440, 1% resent, one run. All found the same duplicates.

| Option | ns an event | Longest call | Bytes an id |
|---|---|---|---|
| Native sharded table (chosen) | 171 | 2.5 ms | 21 |
| NumPy open addressing, no expiry | 856 | 610 ms | 34 |
| Python set, no expiry | 484 | 115 ms | 83 |

A table for each minute would expire for free, but takes one probe for each minute of the dedup window. It was not
built. Here an id has an entry for each minute it was seen in, all on one probe path, and a rebuild drops expired ones.

An entry is 96 bits of key, the minute and a late bit. The slot's tag and the shard supply 14 more bits of key. Keeping
all 128 would cost two more bytes a slot. The aim of 12 bytes an id needs a key of about 80 bits or a second, denser
form for old minutes; neither was built.

| Change | Result |
|---|---|
| Prefetch the exact entry just before storing it, not a guess from the home slot | 175–270 ns to 75–140 ns, in a loop over random keys |
| 64 shards on huge pages, not 256 on small ones | No clear change. Kept, so that large tables get huge pages. |
| Tags beside their entries, so that one TLB miss serves both | Fold 452–494 ns against 438–491 ns, three pairs run side by side. Dropped. |
| Hold back 32 new entries and store them in one tight loop, so that their page walks overlap | 117, 192 and 128 ns to 101, 152 and 115, run alternately over 10 million random keys. Kept. |
| Link-time optimisation | 2% in two pairs of whole runs, and 22% in a third that looks like noise. Dropped. |

The wrong guess was 45 to 80 ns a probe. Half of the probe's samples sit on the prefetch of the entry, which suggests
page walks, but only storing in a tight loop helped on this machine.

## Tallying and rules

Each minute owns its cells and names. That copies a name once a minute, but needs no reference counts, and nothing can
accumulate over months. Hashing a block of 64 rows and prefetching before counting took the tally's share of the
profile from about 140 ns an event to 75–90 ns.

User agents are searched by an Aho-Corasick automaton behind a cache of verdicts, and networks by binary search. With
100,000 values in each of three lists the fast path fell from 1.40 to 0.89 million events per CPU-second.

Stage 2 on dictionary columns ran at 10 to 12 million events per CPU-second while it parsed addresses as text. Taking
them as the archive's numbers gave 11 and 18 million in two runs, of 3 and 10 million events.

## Where the first design stood

The fast path reached 1.2 to 1.55 million events per CPU-second at a load average of 20 to 30, and 1.75 to 1.88 million
at 6 to 14. Nearly all of that gap is the machine. The aim of 3 million is far off. A profile at the higher load
gives, in ns an event: scanning JSON 190, probing and rebuilding the id table 145, tallying 75, rules 60, reading rows
30, hashing ids 25. Python costs 8 to 14 µs a batch with warm caches, and about 30 µs as the benchmark runs it. Moving
a whole fold into C could save at most 70 ns an event, at the price of a definition that no longer reads as Python.

## Decisions that the requirements leave open

- A known field given twice rejects the event. JSON readers disagree on which copy wins, and it could be the id.
- An event on which a custom rule raises passes that rule. Failing the batch would crash every replica in turn, and
  passing the whole batch would make counts depend on where batches were cut.
- A version of the definition can't cap clicks across campaigns. Counts would then depend on order, and replays read
  the archive out of order.

## Fuzzing

18,027 seeds in 120 s under AddressSanitizer and UBSan found nothing. The fuzzer mutates valid input at random; it is
not guided by coverage.

## The second pass

On a shared 32-vCPU AMD EPYC (family 26) virtual machine, against commit a68720a. Other work moved the same build by 20%,
so builds ran alternately. The machine has no cycle counters; profiles are from timer samples.

### Before and after

`benchmarks/fast_path.py`, million events per CPU-second. The first two sets ran before the last few commits, while the
machine was slower.

| Seeds | Before | After |
|---|---|---|
| 11 to 15 | 1.62, 1.86, 1.78, 1.87, 1.97 | 2.71, 2.33, 2.46, 2.54, 2.58 |
| 21 to 25 | 1.77, 2.04, 1.66, 1.80, 2.10 | 2.69, 2.56, 2.69, 2.57, 2.88 |
| 31 to 35, final | 2.06, 2.33, 2.26, 2.16, 2.12 | 3.21, 3.29, 3.25, 2.96, 2.91 |

In the last set decoding went from 161–178 to 111–125 ns an event, and folding from 269–309 to 193–219. The other shapes
ran beside the first set, with 3 million events:

| Flags | Before | After |
|---|---|---|
| none | 2.11, 2.03 | 2.96, 2.95 |
| `--shape whale` | 2.09, 2.20 | 3.05, 3.28 |
| `--shape long-ids` | 1.84, 2.04 | 2.77, 2.66 |
| `--shape numeric-ids` | 2.03, 2.04 | 2.86, 2.77 |
| `--shape million-campaigns` | 1.96, 1.92 | 2.70, 2.56 |
| `--shape unknown-fields --events 600000` | 1.01, 1.11, 1.05 | 0.77, 1.14, 1.24 |
| `--request 2` | 1.67, 1.66 | 2.20, 2.15 |
| `--request 10000 --drain 10000` | 2.28, 2.20 | 3.13, 2.68 |
| `--drain 600` | 1.57, 1.73 | 2.83, 2.57 |
| `--partitions 64` | 1.17, 1.22 | 1.75, 1.85 |
| `--drain 600 --partitions 12 --evict 8 --reads --events 1200000` | 0.97, 1.06 | 1.47, 1.53 |
| `--drain 50 --partitions 1 --evict 8 --reads --events 150000` | 0.79, 0.46 | 1.07, 0.98 |
| `--long-lists` | 1.39, 1.57 | 1.92, 2.14 |

| One partition at 200,000 events/s, batches of 2,000 | Before | After |
|---|---|---|
| 250 million events: longest fold, in each run | 184, 196 ms | 8.8, 9.5, 8.0 ms |
| The same: p99.9 | 27, 44 ms | 5.9, 6.4, 6.0 ms |
| The same: bytes an id with the counts; peak resident memory | 25.8; 4,900 MiB | 19.4; 3,661 MiB |
| `experiments/fold_pauses.py`, a million campaigns: longest fold; forgetting the minute | 18–20; 7–11 ms | 2–9; 2 ms |
| The same, only clicks | 240–260; 71–77 ms | 11–14; under 2 ms |

With warm caches, `Fold.add` of one click fell from 10.4 to 4.8 µs, and `Columns.from_rows` rose from 1.05 to 1.31 µs,
since it now makes all nine texts. A chunk adds about 0.35 µs to a drain, as before.

### Reading the C code

A second reading found no wrong answer, overflow or access out of bounds. It found pauses that grow with the data: a
shard's rebuild, a map's rehash, and freeing a large minute. Old and new builds gave the same rows, reasons, flags,
digests and rendered windows for 320,000 mutated bodies. The tests also pass when built without SSE2. Clang compiles the
code for ARM64, where it was not run.

The first draft of the new id table had a wrong answer, which the seeded logs caught. It put off expired records until
the end of their burst, where a later record with the same id made them duplicates.

### Ids

Shards hold 2,048 to 8,192 entries, and a cursor replaces them in turn, paced by new entries. A slot is a 16-bit tag and
an entry of 11 bytes in a table of over 17 million ids, 12 in a smaller one, and up to 16 if minutes lie far apart. It
was 17 in all. The same 110 bits are compared: the bits that choose the shard are not stored, and the minute is relative.

| Option | Result | |
|---|---|---|
| Load 0.76 to 0.90 | 17.1 bytes an id; fold 194, 227, 194, 200 ns | |
| Load 0.72 to 0.89 | About 18 bytes; fold 199, 213, 175, 180 ns | Kept |
| Fetch three lines of tags ahead, not two | 92 to 72 ns an id, one run each | Kept |
| Interleave four runs in a shard's counting sort | No change | Dropped |
| Huge pages from 16 MiB | Standard run 2.52–2.60 million, longest fold 10–11 ms | |
| No huge pages | 2.60–2.77 million and 2 ms; but at 64 million ids 106 ns against 69–78, and 140 ms to free against 8–11 | Huge pages from 64 MiB |

At load 0.76 and 32 million ids the new table took about 72 ns an id, and the old one 58 to 64. Density costs copies.

The pauses of 6 to 9 ms that remain match the first touch of a huge page. That takes 0.06 ms, or 5.5 ms where the
hypervisor has yet to back it. Once a table of 64 million ids had stopped growing, no call of 500 took over 0.22 ms.
Touching the next slab from another thread would hide the pause, and was not built.

**The bound.** A new id is wrongly a duplicate only if one of the R ids within its dedup window, in its partition, shares
its b bits. Over E events the chance of any such case is at most E × R / 2^b. For 10 trillion events:

| b | Slot | Bytes an id | R = 44 million (standard load, six partitions) | R = 400 million |
|---|---|---|---|---|
| 110, as built | 13 | 18 | 3 × 10^-13 | 3 × 10^-12 |
| 94 | 11 | 15 | 2 × 10^-8 | 2 × 10^-7 |
| 78 | 9 | 12.5 | 1.5 × 10^-3 | 1.3 × 10^-2 |

So a table of this kind reaches the aim of 12 bytes only with a real chance of a wrong invoice. With 110 bits, no structure
can hold 64 million ids in less than about 110 − 26 + 1.44 bits each, plus 5 for the minute and the late bit: 11.3 bytes,
with no free room. Sorted runs, merged with a small table of new ids, might reach 14 to 15 bytes. They need a second probe
and at least as many copies, and were not built.

### Decoding, tallying and rules

| Change | Result |
|---|---|
| Compare the text between values with the last event's instead of parsing it; copy fixed sizes; read 13 digits as two words | `decode_event` from about 115 to 76 ns. Kept. |
| A bitmap of each body's quotes, as in simdjson (commit af4e34a) | 117, 117, 138, 122 ns against 123, 136, 136, 122; 9% quicker on a body in cache. Dropped. |
| Prefetch the body 1 KiB ahead | The time only moved from `memchr` to the prefetch. Dropped. |
| A compiler barrier against a stall on a key's two halves | The stall left the profile, and the total did not move. Dropped. |
| The click cap in two native calls, and texts made in C | The fixed cost above. Kept. |
| Choose the capped clicks with a plain loop | 1.84 ns a record in a replay, against NumPy's 1.53. With vectors, 1.10. |
| A list of each window's cells, not links; fetch cells and then names together | `changed` and `render` from 376 to 179 ns an event. Kept. |
| Prefetch in a loop of its own | With only clicks, the cap from about 270 to 93 ns. Kept, also for ids and cells. |
| Rule out an address by its first half; index long lists of networks | The index took the fold with long lists from 462 to 331 ns. Kept. |

The wrong guess was again that a prefetch is free. Here it waits for its page walk, so prefetches spread through other
work barely overlap.

What is left, in ns an event: scanning JSON 72, probing ids 32, tallying 31, rules 35, replacing shards 23, hashing ids
15, routing 15, reading rows 11. A batch costs about 6 µs of Python, which is a third of a fold of 50 events.
