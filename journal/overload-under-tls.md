# Overload under TLS: no decrypting in vain

**Problem.** Under TLS a crowd with long bodies took a cluster down to half of its capacity, and at times to 1%. Past capacity,
`benchmarks.capacity` saved far less than the cluster could. Nobody had measured what happens when all senders reconnect.

## What a handshake costs

CPU time in µs, over 500 handshakes in memory, with OpenSSL 3.0 on an AMD EPYC of family 26. The certificate has a P-256 key.

| | Client | Node |
|---|---|---|
| The system's defaults, which here rank P-384 first | 2,916 | 2,447 |
| The same, resumed | 2,689 | 2,438 |
| The same, without a ticket | 2,925 | 2,424 |
| The node asks that client for P-256 | 1,585 | 392 |
| The node asks it for X25519 | 1,226 | 270 |
| Both begin with P-256 | 607 | 339 |
| Both begin with X25519, as most clients do | 448 | 232 |

So the group is nearly everything. Resumption keeps the key exchange, and tickets that work across nodes would save nothing.

**Asking for a cheaper group was built, and taken out again** (`experiments/tls/key_exchange.py`). `ssl` can only pin a context to one group, so that
code read the client's hello itself, and chose between two contexts. But ranking P-384 first is only this machine's setting, and ordinary clients
begin with X25519. It gained users nearly nothing, parsed TLS by hand, and overrode a stated preference. So figures that handshakes bound must
name their group, and `benchmarks.reconnect` takes `--group`.

## A refusal ends the connection

A refused body could only be skipped by decrypting it, in the same pass that reads the admitted ones. With 2,000 senders on a core, an admitted
body waited behind hundreds of refused ones for each of its reads, and 1% of the capacity was saved.

Now a gateway ends a TLS connection whose long body it refuses, and the kernel drops the rest uncopied. The sender waits for a handshake, and those
have a bounded share of the time. So the cost of a crowd no longer depends on its size. Its addresses wait behind all others, which keeps health
checks and new readers out of that queue. The rest of 0.7 s after a refusal, the limit of 4 MiB, and skipping under TLS are gone.

Handshakes get a twentieth of the time in overload, where they had a tenth. A second of it can be saved up, so that all senders can reconnect even
though their backlog overloads the node. Turning a sender away cancels the savings: with them, a crowd's first five seconds saved a quarter of the capacity.

**The cost:** most of such a crowd now times out in its handshake, and hears no 429. It has sent no events by then.

## Measurements

A quiet 32-core machine, with the old and the new nodes in turn, three runs each. Every count was right. **The new nodes still asked for P-256.** That makes
their handshakes about as cheap as an ordinary client's, while the old nodes paid for P-384.

| Under TLS | Before | After |
|---|---|---|
| `backlog --cores 1`, 1,000 senders of 320 KB: share of capacity saved | 69, 41, 47% | 106, 94, 93% |
| 20 senders of 16 MB | 111, 74, 92% | 78, 88, 90% |
| 2,000 senders of 64 KB | 69, 59, 59% | 49, 65, 62% |
| A light sender is served normally again after | 0 to 0.5 s | 0 to 1.2 s |
| `reconnect`, 3,000 senders at 400,000 events/s: fresh again after | 16.4, 10.9, 10.0 s | 4.3, 3.0, 2.8 s |
| `capacity 800000`: thousands saved a second | 411, 610, 444 | 483, 472, 592 |
| The generator's lag in those runs, p99 | 5.0, 1.7, 5.6 s | 2.2, 3.2, 0.3 s |

The crowds' backlogs are endless, but each sender has one request in flight. So what they got to send was 1.6 to 4 times the capacity.
A run of the largest bodies saves only about 60 of them, and its capacity varied by a quarter, so that row shows no change.

### The final code

The same machine and method, without asking for P-256, and with measurements of 9 s. The new nodes also have other work of that day, which raised capacity. The host took 82 and 22 CPU-seconds
from the first pair of runs, and 20 from the old nodes' second.

| | Before | After |
|---|---|---|
| `reconnect`, with the system's defaults, so P-384 | 27.5, 16.3, 10.7 s | 20.4, 8.4, 9.5 s: **missed** |
| `reconnect --group X25519` | 16.4, 3.6, 2.0 s | 6.8, 2.1, 2.0 s |
| `backlog`, 320 KB, TLS with P-384 | 67, 48, 26% | 116, 98, 115% |
| The same, plain | 141, 119, 75% | 112, 103, 76% |
| 10 KB, plain, 3,000 senders | 209, 144, 78% | 125, 126, 115% |
| One event, plain, 3,000 senders | 210, 160, 77% | 142, 139, 106% |
| A light sender is served normally again after | 0 to 0.4 s | 0 to 0.4 s |

Shares over 100% show that the few senders' run understates capacity, and that short runs vary by a quarter. Only the change under TLS is larger than that. In the last two rows almost nothing was
refused: slower answers held the senders back. With P-384, 3,000 handshakes take 7 CPU-seconds, and at 400,000 events/s three cores have about one to spare.

### Whose the collapse past capacity is

The generator's, for the most part. It was behind by seconds in every run that saved under 590,000, and the nodes refused nothing in any. A generator that lags
takes its own lag for late answers, and probes on new connections, each of which costs it 2.9 ms under these settings. The cluster's part is what those
handshakes take from the nodes, which their share bounds.

## Left to do

1. **Bodies of 10 to 64 KiB miss the target** once a core has thousands of such senders. They are read whole before they are refused, mostly through
   the parser since they arrive in several reads, and that costs about 220 µs each, a third of saving them. Admitting them by their heads while events are shed should end that.
2. A 429 is due within a second, so a sender that repeats at once can always have a request a second refused. In plain HTTP nothing bounds the sum. With 2,000 senders of
   320 KB on one core, which sent 12 times the capacity, 59% was saved, once, on a busy machine.
