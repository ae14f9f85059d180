# The cost of requests, and of falling behind

**Problem.** Under TLS, three nodes on three cores carried about what 0.4.0 did in plain HTTP, against a target of 1.3 times that.
[The last entry](spending-freshness.md) blamed handshakes, the start of a load, and admission's slow path.

Figures come from two EPYC virtual machines. The *shared* one (family 26) had a load of 30 to 100, which makes even reserved cores up to twice as slow.
The *quiet* one (family 25) ran only these clusters, four at a time on eight cores each. Clients preferred P-384.

## What a trace showed

Averages over a run had hidden the cause. This is one node under TLS on the shared machine, from the start of a load of 3,330 requests a second:

| Second | 1 | 2 | 3 | 4 | 5 | 6 | 9 |
|---|---|---|---|---|---|---|---|
| Requests decoded | 596 | 1,804 | 2,169 | 2,539 | 3,228 | 3,952 | 5,072 |
| Requests that queued in admission | 1,646 | 2,022 | 2,646 | 3,032 | 2,856 | 1,455 | 0 |

So **a cluster that had fallen behind ran at half its speed for five seconds.** I found four causes:

| Cause | Change |
|---|---|
| The window is what is saved in 150 ms. On shared cores an answer takes about that long however little is in flight, so it hardly grew. | It doubles while the node waits for a core, unless a leader has cut its credit in the last 30 s. |
| The low rate allowed turns of 100 ms, although every sender was waiting. A high rate halved the turns to 25 ms. | One tick in both cases |
| Strain is an average, so streams kept their full rate for about two seconds. | It is full as soon as a busy node holds events back. |
| Slow queries made the generator's pool open connections. Those handshakes and the probes took a quarter of the node for four seconds. | [P-256](floods.md) is asked for in overload too. |

## Variants side by side

On the quiet machine, under TLS, with cores that rotated. Each cell has freshness p99 and the median acknowledgement, in seconds. Every count was right.

| Thousands offered | 468 | 471 | 485, with a closing |
|---|---|---|---|
| Before those four changes | 1.99; 1.04 | 1.49; 0.33 | 2.56; 1.63 |
| An early form of them, with a least window of 6 MiB | 1.28; 0.53 | 1.31; 0.33 | 2.72; 1.62 |
| With 24 MiB, as a bound | 1.40; 0.55 | 1.01; 0.22 | 2.20; 1.28 |
| And huge pages for every process's heap | 1.00; 0.23 | 0.83; 0.14 | 1.72; 0.74 |

In the load's first three seconds, a node then decoded 10,900 to 13,400 requests, against 6,600 to 8,900. The four changes were **not timed one by one.**
They shorten a backlog, but don't raise what a saturated cluster saves.

## Smaller levers

| Kept | Gain by itself |
|---|---|
| Encrypt all of a turn's answers, then send all (`experiments/front/pass_costs.py`) | 17.9, 17.5 and 24.4 µs an answer, against 20.4, 19.0 and 27.5 |
| Streams' messages leave the relay in that pass, which checks their deadline before each send | In one profile each, 116 ms a second against 147 |
| An open connection with a head that was just accepted skips the parser | About 15 requests were parsed at the start, in place of 1,000. Not timed. |
| A strained node reads readers' requests every 200 ms (`experiments/front/gathered_reads.patch`) | Not timed by itself, and removed |
| A peer's small message is one TLS record, not two | Within the noise |

## What failed

- **A window of 300 ms, or of at least 6 MiB.** In the simulator, floods were then slowed and never refused, or a crowd got 0 to 67% of the capacity. The queue moves to the leaders,
  which cut credit, and senders repeat whole requests. Hence the 30 s without a cut.
- **Huge pages for the heap** (`experiments/front/huge_heap.patch`). They won all three rounds above, and saved 2.7% more in the last. But the shared machine's host takes free pages
  back, and there clearing them took 0.34 of the three cores. The reserve also kept allocations from failing in the history check's shortage of memory.
- **Reading many sockets before decrypting any:** 30.4 against 30.6 µs.
- **One copy of a peer's message, from a shared buffer** (`experiments/front/one_copy.patch`). Messages of 400 KB were no faster beyond noise, and those of 60 KB or less were 5 to 30% slower.
  [An earlier entry](touching-payloads-once.md) had found the same, and I had not read it.
- **`ssl`'s private object** was dropped again: it saves under 1%.

## Against 0.4.0

**Both targets are missed.** [Five rounds on the quiet machine](compressing-once.md), with `python -m benchmarks.capacity RATE [--tls]`, in thousands a second:

| | Carried | Not carried | Against 0.4.0 | Target |
|---|---|---|---|---|
| 0.4.0, plain | 430, 455, 480, 482, 508, 510, 511, 540 | 538, 541 | | |
| Now, plain | 532 | 507, 534, 560, 563 | About 1.0 | 1.4 |
| Now, TLS | 475, 503, 533 | 500, 564 | About 1.0 | 1.3 |

The runs under TLS were measured mostly after their neighbours' load had ended, which favours them.

Two further pairs ran once each, side by side on the shared machine, with every count right. The other figures that must not get worse were **not measured.**

| | 0.4.0 | Now |
|---|---|---|
| `capacity 220000 --apart --whale 0.5`: freshness p99; median acknowledgement; µs an event | 354 ms; 65 ms; 9.5 | 391 ms; 79 ms; 9.6 |
| `front standard --nodes 3` at scale 0.3, on three cores: events per CPU-second | 73,485 | 72,851 |
| Its freshness p99; median acknowledgement. The generator itself was 0.8 s late. | 961; 77 ms | 1,000; 82 ms |
| Its three kinds of read, p99 | 625 to 684 ms | 827 to 1,116 ms |
| Its events replayed per CPU-second | 1.99 million | 2.02 million |

Those reads are slower by at least the 200 ms for which they may now gather.

**Gathering has a price that I saw late.** Several readers that each wait for their answer get five reads a second each while the node is strained. With strain forced on, two runs with gathering had not ended
after 100 and 200 s, where one without it had. I infer that the final check of counts was that slow. Its gain was unmeasured, so it was removed. The runs above had it.

## The distance to the floor

Cores of three, from stack samples at about 300,000 events/s under TLS on the shared machine. The floors are estimates.

| Stage | Now | Floor | What the floor is |
|---|---|---|---|
| Reading and decrypting requests | 0.29 | 0.14 | The kernel's read, and the cipher at the 1.6 GB/s that it reached there |
| Encrypting and sending answers | 0.19 | 0.12 | The kernel's send, which on loopback also delivers and wakes the sender |
| Streams in the node | 0.20 | 0.10 | One send for each message |
| Messages between nodes | 0.33 | 0.2 | The cipher, and the kernel's copies |
| Serving processes | 0.33 | 0.1 | |

A warm session decrypts a request in 12.9 µs and a cold one in 18.1. Encrypting an answer takes 3.0 and 7.0. Fetching that state ahead would need the layout of OpenSSL's private structures.

**The generator** was 60 to 72% busy on five cores in the runs near capacity, so it was not their limit. On four cores of the shared machine it saturates once its senders begin to probe,
and falls 4 to 6 s behind. Such a collapse measures the generator too.

## What is left, in order

**First find why plain HTTP now fails with CPU to spare.** Earlier that day, before and with the early form of the four changes, it carried 544,000 on such a machine, and once saved 671,000 from a backlog.
I suspected that balancing moves hundreds of senders whom busy peers then refuse. But two runs on the shared machine had no refusal. Moving 20 a second (`experiments/front/fewer_moves.patch`)
gave a p99 of 571 and 756 ms against 554 and 932, which proves nothing. In those runs freshness swung between 0.25 and 0.7 s every few seconds, so strain may oscillate: slower streams free the CPU that ends it.

1. **Closings.** While steps run, a saturated cluster saves a quarter less for about five seconds. That, and not the steady cost, now ends most runs near capacity.
2. **Page faults** take 0.1 to 0.2 cores in the nodes, at 4,000 to 9,000 a second each. I did not trace why the heap keeps touching new pages.
3. **TLS still costs about 1.3 µs an event,** mostly in OpenSSL's handling of small records. Kernel TLS might cut that, but this kernel lacks it.
4. Streams at 600 ms leave only 0.3 s of the second for a hiccup. A shorter limit was not tried.
5. Checks of leadership could ride on a turn's messages. On 24 machines a node handles 2,400 small messages a second, and nothing here made them fewer.
