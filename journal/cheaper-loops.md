# Cheaper loops: huge pages, peers' TLS, and a ledger at capacity

**Problem.** Three nodes on three cores must carry 1.4 times what 0.6.0 does under TLS. [The last attempt](capacity-of-0.7.0.md) showed no ratio, and had no ledger by stage.

**Result.** **The target is missed: 0.7.0 carries about 1.25 times as much.** In one pair it carried 1.26 times a rate that 0.6.0 just failed to carry, and it failed at 1.3, 1.38 and 1.39 times.
That is the whole release's gain. The changes here give an estimated 5% of an event's CPU. The other two shapes were carried at 1.24 and 1.3 times, in one short run each, which shows neither version's limit.

All figures are from a virtual Xeon with 32 cores, Python 3.11.7 without PGO, and OpenSSL 3.0. A load from memory takes 165 ns there. Its load average was 14 to 64,
and that changed an event's cost by up to a fifth, even on reserved cores. So only runs that were made at the same time compare. The generator is 0.6.0's. Every count was right in every run.

## Where the time goes

`python -m benchmarks.ledger --capacity 430000`, at `9bc2881e`: 90 s with two closings. All was saved, with a freshness p99 of 1.26 s. Sampling adds a few percent.

| Stage | ns an event | Floor† | The largest parts |
|---|---|---|---|
| Reading and answering requests | 865 | 400 | Reading, decrypting and decoding 372; encrypting and sending 295 |
| Packing | 276 | 170 | Its floor includes decoding, which the row above has |
| Messages between nodes | 732 | 140 | Encrypting 192, decrypting 157, the kernel's send 124, encoding and frames 165 |
| The log's protocol, and the event loop | 496 | 10 | The bare loop with its reads 182. No other function has over 21. |
| Writing the log | 166 | 95 | |
| Live folds | 1,016 | 200 | Unpacking 258, ids 262, tallies 114, hashing 69, rules 84 |
| Steps | 1,149 | 300 | |
| Files, and the nodes' other threads | 495 | 70 | Gathering huge pages 52 |
| Streams | 1,076 | 310 | The relay's pass 218. The serving processes count here, with their part of queries. |
| Queries | 145 | 50 | |
| Control and timers | 158 | 20 | The probes of lost time 15 |
| Other workers | 54 | 50 | |
| **All** | **6,628** | **1,815** | |

† Estimates for an EPYC of family 26, which is faster than this machine.

| | A second | An event |
|---|---|---|
| Python calls, in nodes and serving processes | 331,000 | 0.77 |
| System calls | 59,500 | 0.14 |
| Page faults | 11,800 | 0.028 |
| Wake-ups | 3,700 | 0.009 |
| TCP segments with data between nodes | 3,400 | 0.008 |
| Bytes between nodes; to disks | | 241; 292 |

**The cores compute, and wait for nothing.** In the 20 s around the second closing they were idle 1.1% of the time. Nodes and serving processes had 26% in the interpreter, 15% in the kernel,
15% in Kestrel's C, 8% in libc and 7% in OpenSSL. Steps had 19%. The typical request took 117 ms, and the slowest 1% over 819 ms.

**The slowest ones come at the closings.** In a run at 460,000, the p99 of a second was 0.2 to 0.7 s between the steps' bursts, and 1.2 to 1.9 s for 13 s after the second closing.
The disk was no cause: in a trace at 400,000, a sync took 0.2 ms, and 5 ms at p99.

**A small message costs what its cache misses do.** One of 100 bytes takes 50 to 100 µs for both ends together, and each further byte 1.3 to 1.9 ns. A Python call takes about 1.8 µs.

## What was kept

### Huge pages for memory that is in use

With 16 to 64 MiB in use, a cached load took 20 to 39 ns on small pages, and 6 to 8 ns on huge ones. [An earlier attempt](cost-of-requests.md) reserved a huge heap in advance.
It was dropped, since page faults then cleared 2 MiB on the loop, and the reserve hid a shortage of memory.

Now a thread looks every 4 s for stretches of 2 MiB of which seven eighths are present, and has the kernel copy each into a huge page (`MADV_COLLAPSE`, from Linux 6.1).
So a process hardly grows, and nothing is reserved. Nodes and serving processes do that while they use over 5% of a core, unless the machine has huge pages turned off.

In one running cluster at 270,000 events/s, one node after another was converted. Each figure is a loop's CPU time against the mean of the three, over 9.5 s.

| Converted so far | Node 0 | Node 1 | Node 2 |
|---|---|---|---|
| None | 1.018 | 0.973 | 1.009 |
| Node 0 | **0.981** | 1.024 | 0.994 |
| And node 1 | 1.017 | **0.963** | 1.020 |
| And node 2 | 1.033 | 1.009 | **0.958** |

Against the other two, each loop became **5, 9 and 9% cheaper.** That is one run, and the unconverted nodes also moved by a few percent against each other.

- **The copying costs 0.5 ms for each MiB.** That was 52 ns an event in the ledger, whose nodes were still growing, and 165 in a run's first 20 s. So the net gain is about 4% of the cluster.
- **Returning free memory splits huge pages.** At the end of that run only 80 of a heap's 345 MiB were still huge. So a busy node now returns memory only after it has grown by an eighth. That was not timed by itself.
- **Steps gain nothing:** 1,144 against 1,139 ns in `benchmarks.steps`, at once on one core. NumPy asks for huge pages itself.
- The gain for serving processes was not timed. Nor was a host that backs its guests with small pages, where [none may be had](waking-up.md).

### Peers' records in native code

Connections between nodes now use the session that clients' connections do, in place of uvloop's TLS layer. The bytes on the wire are the same.
`experiments/tls/peer_messages.py`, both versions at once on one core, twice; µs for both ends:

| Bytes | 100 | 20,000 | 150,000 | 600,000 |
|---|---|---|---|---|
| uvloop's layer | 57; 75 | 82; 98 | 259; 275 | 906; 1,268 |
| **Native** | 49; 71 | 75; 90 | 257; 278 | 781; 1,159 |

That is 0 to 14% of a message, or about 1% of the cluster. **I had expected half.** The profile had put 1,280 ns an event there against a floor of 350, and I took the gap for the layer's copies.
It is mostly OpenSSL's and the kernel's code, which has left the caches since the last message.

My first version also loaded NumPy into every serving process, to spare clearing a frame's body. A test of their size found that.

### Fewer calls in a replica's poll

A replica remembers what it needs of its route, and reads the clocks without generators. By the profile that removes about 15,000 of 313,000 calls a second, which no run here could resolve.
Nine of the simulator's fingerprints stayed the same.

## What gained nothing

| Lever | Result |
|---|---|
| Turns of 100 ms above 445,000 events/s (`experiments/long_turns_at_higher_rates.patch`) | Side by side at 470,000: 6.46 against 6.45 µs, and a p99 of 3.3 against 3.0 s. I had expected a tenth. Both were past capacity, where nearly all senders wait and gateways go back to 50 ms. I did not trace how long the turns were. |
| Compiling the counting code for AVX2 and BMI | Decoding 189 against 188 ns, packing 151 and unpacking 65 in both |
| Fetching a TLS session into the second cache only; every other line of it; its first 2.5 KB | An answer took 9.8, 9.8 and 9.0 µs against 9.0, and 10.2, 10.3 and 10.5 against 10.3. Without any fetching, 9.3 and 10.6. |

## Not built

| Idea | At most, by the ledger | Why not |
|---|---|---|
| A standby that takes keys and counts from its leader | 3% | A new message, and a second way to build a fold |
| A cipher with vector instructions, as OpenSSL has from 3.1 on | 3% | It comes with a newer Python build. A second OpenSSL would have to make the handshakes too. |
| Decrypting into a frame's body, and sealing into the bytes that are sent | 0.5% | Those copies stay in the cache |
| Four fewer Python calls at each end of a message | 0.3% | |
| Kernel TLS | Unknown | This kernel lacks it |

The probes of lost time, the third fold and reads that ride on entries were still not timed with and without. The probes' own function has 15 to 31 ns an event, and riding's 8 to 25.

## Against 0.6.0

`benchmarks.capacity --tls`, for 90 s with two closings. Both versions ran at once on eight cores each, with one disk. The cores were swapped from one pair to the next.
They did not run in turn, since the machine's speed changed within minutes. Rates are thousands a second, and **bold** is carried.

| Pair | Version | Offered | Saved | Freshness p99, s | µs an event | Cores: nodes; serving; steps |
|---|---|---|---|---|---|---|
| 1 | 0.6.0 | **330** | 330 | 0.87 | 8.14 | 2.03; 0.21; 0.39 |
| | 0.7.0, near `c8df6ffd` | 460 | 460 | 1.58 | 6.29 | 2.00; 0.30; 0.52 |
| 2 | 0.6.0 | 350 | 309 | 31 | 9.20 | 2.14; 0.20; 0.45 |
| | `2fc0e430` | 440 | 354 | 53 | 8.03 | 1.95; 0.30; 0.51 |
| 3 | 0.6.0 | 300 | 300 | 1.72 | 9.13 | 2.02; 0.20; 0.41 |
| | `2fc0e430` | 390 | 392 | 2.89 | 7.25 | 1.95; 0.29; 0.52 |
| 4 | 0.6.0 | 270 | 270 | 1.08 | 9.82 | 1.98; 0.22; 0.36 |
| | `4965e846` | **340** | 340 | 0.98 | 8.15 | 1.90; 0.35; 0.45 |
| 5 | 0.6.0 | 280 | 281 | 1.09 | 9.10 | 1.94; 0.19; 0.37 |
| | `4965e846` | 385 | 378 | 3.29 | 7.31 | 1.91; 0.29; 0.49 |

In the second pair both clusters collapsed, and both generators fell 3 to 7 s behind. So it says little about the nodes. I suspect the host, but did not trace it.

The other shapes, once each and for 25 s, at any moment of the minute:

| Shape | Version | Offered and saved | Freshness p99, s | µs an event | All cores |
|---|---|---|---|---|---|
| Two events a request | 0.6.0 | **40** | 0.54 | 53.5 | 2.14 |
| | `2fc0e430` | **52** | 0.52 | 42.9 | 2.23 |
| Events of 1.2 KB | 0.6.0 | **90** | 0.79 | 30.2 | 2.71 |
| | `2fc0e430` | **112** | 0.97 | 25.4 | 2.86 |

Fixed costs make an event cheaper at a higher rate, so these µs are no ratio at equal load.

## What stands in the way

- **No stage has over 17%, and no function of a node over 6%.** The native kernels take in a cluster about what they do in a loop.
- **Serving takes 0.3 cores where 0.6.0's takes 0.2,** for no more messages. Readers of receipts are [now answered there](capacity-of-0.7.0.md#why-serving-takes-twice-the-cpu).
- **About a third of the CPU is the interpreter,** and goes by turns, messages and readers. Longer turns would cut it, but 3,000 senders with one request each need an answer within 210 ms at 470,000 events/s.
- **A closing needs the CPU that the mean leaves.** Steps, runs of ids and their copies are a quarter of all, and a cluster that is 95% busy falls behind for ten seconds.
  In the fifth pair, 0.7.0 stayed near 0.8 s for the minute before the second closing, and then fell 3.7 s behind.

## What a second reader tried

It found bugs [1750](bugs/bug-1750-failed-tls-write-silences-a-link.md) and [1752](bugs/bug-1752-busy-node-keeps-a-burst.md). These held:

- **Peers' TLS:** an expired certificate is refused until it is renewed. A half-close, a closing alert and a reset each end the waiting calls. 150 damaged or cut hellos disturbed no other connection.
  Buffers stayed within their limits when either side stopped reading.
- **A rolling upgrade from 0.6.0 under TLS** passed the history check (seed 17501), with a downgrade, pauses and a flood.
- **Valgrind** found no invalid access in the C or in OpenSSL, over 11 tests of TLS. It did not look for undefined values.
  `test_both_sides_understand_another_layer` lost its connection once there. A stall of 3 s in that test does the same, since the kernel drops a link that is silent for 2 s. That is the likely cause.
- **Huge pages:** 78,000 allocations beside constant gathering, with trims and forks, kept every byte. 266 MiB in use took 305. A capped address space and a refused `madvise` did no harm. A cgroup's cap was not tried.
