# Decoding, remembering ids and tallying

All figures come from one 32-vCPU AMD EPYC virtual machine while other work kept its load average between 11 and 38.
The same code varied by 20% or more from run to run, so only large gaps mean anything.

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

## Where it stands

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
