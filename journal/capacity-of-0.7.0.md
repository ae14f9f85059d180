# Capacity of 0.7.0, and a collapse that did not repeat

**Problem.** In its first full capacity runs, 0.7.0 saved fewer events than 0.6.0, and its serving processes took twice the CPU.

**Result.** The loss did not repeat, and **its cause is not known.** No code was changed. In later runs 0.7.0 carried 420,000 events/s, which 0.6.0 saved but did not carry.
Each point ran once, on a host whose speed kept changing. So the ratio of the capacities is not measured, and **the target of 1.4 times is not shown.**

All runs are `benchmarks.capacity --tls`, with the generator of `0b882bef`. A rate is *carried* if every count is right and freshness p99 is under a second.
Counts were right unless a row says otherwise. Rates are in thousands a second.

## The first runs

A 32-core EPYC ran three points of one version at once, each on ten cores, for 90 s. 0.7.0 was `f33f093f`. The host withheld 49 CPU-seconds from 0.6.0's runs, and 9 from 0.7.0's.

| Version | Offered | Saved | Freshness p99, s | Acknowledgement p50, ms | µs an event | Cores: nodes; serving; steps |
|---|---|---|---|---|---|---|
| 0.6.0 | 300 | 300 | 2.0 | | 8.96 | |
| 0.6.0 | 360 | 357 | 3.4 | 1,051 | 7.93 | 2.25; 0.15; 0.37 |
| 0.6.0 | 420 | 397 | 79 | | 7.26 | |
| 0.7.0 | 360 | 326 | 36 | 175 | 8.37 | 2.0; 0.31; 0.38 |
| 0.7.0 | 420 | 377 | 37 | 423 | 7.48 | |
| 0.7.0 | 480 | 382 | | | 7.44 | |

An earlier set of 0.6.0, from which the host withheld 876 CPU-seconds, saved 94 to 118. Three more runs failed to start, since the rig left the generator too little time.

**A p99 of tens of seconds tells when events were first lost.** The generator gives an event up after 3 s, and its freshness then counts until the run has settled, at second 115.
So 36 and 37 s put the first losses at about second 78, in both clusters, although their loads differed. Each lacks about 9 s of its events, of the 12 s that were left.
That suggests one stall at the end, and not a lower capacity throughout. This is an inference: I had no figures by the second for those runs.

Two causes fit. The second closing is at second 75. The three clusters also shared one disk and one host, and were offered a sixth more than 0.6.0's three.
Four later runs of 0.7.0 passed that closing without a loss, at up to 500,000. So I suspect the shared machine. It is not proved.

## One cluster on eight cores

Nodes had three cores and the generator five, for 90 s with two closings. The rows are in the order in which they ran, over 20 minutes. The machine's load average fell from about 80 to 20 meanwhile,
and that makes each event cheaper. **So a later row has an advantage.** 0.7.0 was `25e0a6ba` in the first row, and then `4b869420`.

| Version | Offered | Saved | Freshness p50; p99, ms | Acknowledgement p50, ms | Refused, % | µs an event | Cores: nodes; serving; steps | Messages of streams |
|---|---|---|---|---|---|---|---|---|
| 0.7.0 | **290** | 289 | 232; 835 | 100 | 0 | 9.23 | 1.93; 0.37; 0.30 | 746,000 |
| 0.7.0 | **350** | 350 | 281; 905 | 110 | 0.01 | 7.80 | 2.01; 0.33; 0.34 | 612,000 |
| 0.7.0 | **420** | 420 | 298; 961 | 102 | 0 | 6.67 | 2.06; 0.31; 0.37 | 571,000 |
| 0.6.0 | 420 | 420 | 577; 1,336 | 210 | 0.14 | 6.95 | 2.30; 0.16; 0.39 | 322,000 |
| 0.7.0 | 500 | 496 | 487; 1,350 | 160 | 0 | 5.86 | 2.14; 0.27; 0.42 | 348,000 |
| 0.6.0, for 46 s | 500 | 441 | 1,665; 22,198 | 1,162 | 0 | 6.60 | 2.28; 0.18; 0.42 | 150,000 |

Bold rates were carried. In no run of 0.7.0 did a leader move under load, or a node call itself slow. The second standbys' folds were dropped once, in the first 10 s, and never built again.

**The last row is no fair control.** It saved about 480 until its last seconds, and then fell to 200 and 100. The nodes refused nothing, and the generator was 9 s late.
I did not find what disturbed it. It does show that 0.6.0 can end a run as 0.7.0's first runs seem to have ended.

A control of 0.6.0 at 350 is void, since tests ran on its cores. It saved 41, and could not check its counts. Its first start was cancelled, with its partner's. Five other starts failed, as my own script left the generator too little time.

## Pairs

Two clusters ran at once, each on two cores, with 1,500 senders. The first two pairs had 1,000 streams and 50 queries a second, and the third twice that. 0.7.0 was `25e0a6ba`.

| Offered; for | Version | Saved | Freshness p99, s | Acknowledgement p50, ms | Refused, % | µs an event | Cores: nodes; serving; steps |
|---|---|---|---|---|---|---|---|
| 210; 60 s | 0.6.0 | 163 | 74 | 2,138 | 0.79 | 10.76 | 1.41; 0.13; 0.19 |
| | 0.7.0 | 163 | 67 | 2,387 | 0.03 | 10.52 | 1.34; 0.18; 0.18 |
| 130; 150 s, cores swapped | 0.6.0 | 130 | 1.97 | 107 | 0.68 | 12.08 | 1.27; 0.12; 0.14 |
| | 0.7.0 | 130 | 1.09 | 92 | 0.20 | 12.34 | 1.22; 0.20; 0.14 |
| 150; 40 s | 0.7.0 | 150 | 0.78 | 75 | 0 | 11.21 | 1.23; 0.29; 0.14 |
| | The same, with receipts answered by the node | 149 | Unknown | 160 | 0 | 11.67 | 1.36; 0.22; 0.14 |

In the first pair both generators were 9 s late, so it says little about the nodes. The last row settled for only 5 s, which was too short to check its counts. Its generator was 0.9 s late.

## Why serving takes twice the CPU

- **Streams are slowed less.** They slow down as a node's loop fills, and the loops are now lighter. At 420, 0.7.0 sent 77% more messages, and its median freshness was half of 0.6.0's.
  At 500 it sent about as many as 0.6.0 at 420. So the slowing still works.
- **Readers of receipts stay in the serving process.** Undoing that took 0.07 cores off serving, and put 0.13 on the nodes, in one pair. So it stays.

Nodes and serving together took 2.37 cores at 420, against 2.46.

Not timed apart: the timers of [lost time](lost-time.md), dropping the third fold, the second sync, marks, reads that ride on entries, and waived credit.
The question in [lighter loops](lighter-loops.md), whether dropping the fold pays, is thus still open.

## Ledger

I took no stack samples, so there is no ledger by stage. By process, in ns an event:

| | 0.6.0 at 420 | 0.7.0 at 420 | 0.7.0 at 500 |
|---|---|---|---|
| Nodes | 5,480 | 4,900 | 4,310 |
| Steps | 930 | 890 | 840 |
| Serving | 380 | 740 | 550 |
| Other workers | 160 | 140 | 160 |
| **All** | **6,950** | **6,670** | **5,860** |

The floor is estimated at 1,580, at 800,000 a second. By library, from 20 s of `perf` on the nodes' three cores at 500:

| | Share, % |
|---|---|
| The interpreter | 28.8 |
| The kernel, of which 2.2 is idle | 22.0 |
| Kestrel's C | 18.4 |
| libc, of which `memmove` is 4.1 and `_int_malloc` 2.4 | 11.1 |
| OpenSSL | 8.4 |
| NumPy | 4.0 |
| Arrow and Parquet | 2.7 |
| Others | 4.6 |

## What limits it now

**Steps come together.** With late events, all partitions step at once every 10 s. At 420, the idle share of a core swung between 1 and 55% from one 5 s to another.
A gateway's mean wait for an acknowledgement went from 25 ms in the calmest of them to 170 ms at the second closing. At 350, 420 and 500, the worst 10 s lay at a closing or just after it.
[Taking turns after a closing](taking-turns-after-a-closing.md) has a patch for that, which has never run on a quiet machine.

## Wrong guesses

- I expected waived credit to shrink the gateways' window, and so their throughput. But nothing was refused at 500, and only 0.7% less was saved than offered.
- I expected needless handovers, and senders that leave a gateway, on shared cores. The logs show neither.
