# The gateway: HTTP layer, flush delay and overload

All figures are from one 32-core virtual machine that was busy with other work (load average 14 to 38), over loopback,
with `experiments/gateway/load.py` (in `a6e4c44`): open loop, 33 events (10 KB) a request, 3,000 connections. Runs lasted seconds, and
differences under about 20% are noise. Cores are those of the nodes' main processes.

## The HTTP layer

`experiments/gateway/servers.py` (last in `a6e4c44`) puts either layer in front of the same ingest code, with leaders that answer at once.
aiohttp runs in its cheapest form: the low-level server on uvloop, no router and no access log.

| Cores | uvloop + httptools | aiohttp |
|---|---|---|
| 6,000 requests/s, only acknowledging (3 runs) | 0.18 to 0.23 | 0.56 to 0.58 |
| 6,000 requests/s, with decoding and batching (3 runs) | 0.34 to 0.35 | 0.62 to 0.68 |
| 12,000 requests/s, only acknowledging | 0.41 | saturated |
| 12,000 requests/s, with decoding and batching | 0.61 to 0.68 | saturated |

httptools stays. Of the last figure, `perf` gives 40% to the kernel (on loopback a write includes the receiver's work),
26% to Python and 21% to the decoder. What keeps Python's share low: no task or future for a request, parser callbacks
that are methods of built-in types, and recognising a connection's repeated head by comparison. Raising malloc's trim
and mmap thresholds gave 0.62 against 0.65, which is within the noise.

## The flush delay

Three nodes, 198,000 events/s, two runs. Leaders group their commits every 20 ms throughout.

| Delay | Cores | Acknowledgement p50, ms |
|---|---|---|
| 2 ms | 2.31, 2.49 | 26, 39 |
| 5 ms | 2.05, 2.17 | 27, 31 |
| 10 ms | 1.75, 1.70 | 30, 28 |
| 20 ms | 1.71, 1.65 | 35, 35 |
| 40 ms | 1.49, 1.52 | 45, 52 |

20 ms is kept for small clusters. A flush costs a message for each leader, so the delay is 4 ms for each, from 20 to
80 ms. On 12 nodes at 396,000 events/s that took 6.1 and 5.8 cores, against 6.3 and 7.4 at a fixed 20 ms, and added
12 ms at the median. The delay also starts at nothing and grows with the requests in the last flush, so a lone sender
doesn't wait for it.

## Overload

The aim is 80% of capacity at three times the load. The difficulty is that refusing a 10 KB request costs about a fifth
of saving it, mostly in the kernel. The hardest load is small requests, pipelined 32 deep, from senders that ignore
`Retry-After`. Three nodes saved 740,000 to 820,000 events/s with one request outstanding on each connection. They were
then offered about 2,000,000, of which up to 40% stayed unsent behind full pipelines.
Each figure is three times that of one of three equal generators.

| Design, each adding to the last | Saved, events/s | Trouble |
|---|---|---|
| A byte budget for each turn of the loop; refused connections rest for up to 1 s | 350,000 to 520,000 | Rests end in waves. Up to about a quarter of requests were unconfirmed. |
| Rested connections are woken in order, by a quota for each turn | 570,000 to 770,000 | Leaders' queues stood at 2 s, and some requests were still unconfirmed. |
| A congested lane is cut to 0.5 s of its measured rate, and its excess lowers the budget | 830,000 to 1,050,000 | None unconfirmed. p99 is 3 s, with the wait in the senders' own pipelines. |

The last is kept. It was back to a p99 of 71 ms in the second 3 s after the flood. With all three nodes on one core and
1,000 events a request, 900,000 events/s were offered and 280,000 to 340,000 saved, once settled; refusals took 16 to
38 ms at the median. Beside a flood of that size, a light sender with the same address and token had about 1% of its
requests refused (19% in the first 4 s), and the flood 79%.

Wrong guesses:

- That the event loop's lag is signal enough. It averaged 10 ms while acknowledgements took 2 s.
- That refusing at once is always best. Behind aiohttp at 12,000 requests/s it saved 2% of the load.
- That a light sender is one under half an equal share. A model of the loop refused light senders beside a flood, so
  the share is now max-min fair.
- That late answers mean congestion. In a model of a lane, the backlog after a takeover set off refusals, so a delay
  that keeps falling no longer counts.

## Large bodies

Bodies over 1 MiB are inflated and decoded on a thread, and go to leaders in pieces of 512 KiB.

| Body | Answered in | Longest wait of a probe meanwhile |
|---|---|---|
| 16 MiB, 54,640 events | 177 ms | 17 ms |
| 55 MiB gzipped, 190,000 events | 749 ms | 14 ms |
| A gzip bomb of 15 GiB | 297 ms | 18 ms |
| 250,000 invalid lines | 243 ms | 216 ms, building the 27 MB answer |

## Found by fuzzing

A request pipelined behind a stream paused reading for good, so the server never saw that client close its side. Such
a connection now keeps reading, and takes no further requests.
