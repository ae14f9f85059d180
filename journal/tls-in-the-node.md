# TLS ends in the node

**Problem.** Three nodes on three cores carried 600,000 events/s in plain HTTP, and 100,000 under TLS. Relay processes decrypted every
connection and passed its bytes over a local socket. And a busy gateway sent up to 30% of its senders away each second, each of which came
back with a handshake. The relays also searched raw HTTP for stamps and writes, since the node could not see how long they had held them.

## The design

- **Senders.** The node's native pass reads a socket once, and gives the bytes to Python's `ssl` through memory buffers (`http/tls.py`).
  The template is matched against the result.
- **Handshakes** run on the node's loop, newest first, for at most half of its time, and a tenth in overload (`http/handshakes.py`).
- **Readers.** A session can't move, so the node lends the serving process one end of a socket pair, and copies bytes (`http/relay.py`).
  The serving process puts a deadline before each write (`http/frames.py`), so the relay needn't parse them.
- **Writes never pass the relay.** A connection that comes back to the node is taken out of it. So the node sees the client's own socket,
  with its age and its close, which ended [bug 295](bugs/bug-295-write-behind-a-long-read.md).
- **Balancing** moves senders only after three seconds of difference, and under TLS at most 20 a second.

## Measurements

`python -m benchmarks.capacity`, with three nodes on three cores of a Xeon virtual machine. *Load* is the whole 32-core machine's. It made
even reserved cores up to 1.7 times slower, so only neighbouring runs compare. The machine's OpenSSL 3.0 prefers P-384, which makes a
handshake cost each side 2.2 ms. Every count was right in these runs. Rates are thousands a second.

| Version | Offered | Saved | Freshness p99, s | µs an event | Load |
|---|---|---|---|---|---|
| 0.4.0, TLS | 100 | 116, 100, 100 | 1.7, 0.88, 0.90 | 24, 27, 29 | 37, 39, 67 |
| **Now, TLS,** in turn with those | 400 | 352, 314, 361 | 29, 27, 2.4 | 8.3, 9.4, 8.0 | 33, 39, 52 |
| 0.4.0, plain | 400 | 380, 378, 400 | 2.0, 3.0, 0.62 | 7.5, 7.7, 6.6 | 51, 52, 34 |
| Now, plain, in turn | 400 | 367, 398, 397 | 2.1, 1.2, 0.61 | 7.7, 7.0, 6.7 | 63, 46, 29 |
| **Now, TLS,** in turn | 300 | 288, 335, 296 | 40, 2.2, 0.99 | 10.2, 8.7, 9.1 | 49, 36, 19 |
| 0.4.0, TLS | 150 | 137 | 40 | 22 | 18 |
| Now, TLS, before and after that | 400 | 350, **174** | 31, 40 | 8.4, 15 | 25, 20 |
| Now, plain, in an earlier and quieter hour | 600; 450 | 600; 450 | 0.39; 0.24 | 4.8; 5.2 | |
| **Now, TLS,** in that hour | 450; 500 | 447; 482 | 0.80; 2.8 | 6.4; 6.0 | |

So TLS now carries three to four and a half times what it did, and about three quarters of what plain HTTP does. The target, 1.3 times
plain HTTP's old capacity, is **missed**. The rest must come from the stages that both share: steps, folds and the log.

Each change by itself, once each, and so within that noise:

| | Offered | Saved | µs an event | Load |
|---|---|---|---|---|
| 0.4.0 with no balancing | 200 | 192 | 14.7 | 92 |
| TLS in the node, with 0.4.0's balancing | 300 | 278 | 9.9 | 85 |

With half of 220,000 events/s in one advertiser, and a core for each node, freshness was 0.90 s at 12.3 µs with today's balancing, and 0.74 s
at 11.4 with none, once each. So that run shows no gain from balancing under TLS. One on separate machines should decide whether it stays.

### Past capacity, the benchmark collapses

Several runs saved far less than the capacity, such as 174 of 400, 180 of 300 and 283 of 520. When answers take over 1.3 s, each of the
generator's senders and streams probes `/readyz` on a new connection. Even an abandoned probe costs the generator 1.5 ms. It then runs seconds
behind, takes that for late answers, and probes more. In one traced run the gateway's own events waited under 0.4 s throughout. Real senders
don't share five cores, but I have not shown that the cluster has no part in this. Under TLS, connections now open earlier before the
load, and the capacity point starts the workers first. A reconnection of all senders at once was not measured.

## Options

### Calling OpenSSL

One request of 10 KB and its answer, over 500 sessions, including the system calls. Plain sockets took 5 µs.

| | µs |
|---|---|
| **Memory buffers, through the public `SSLObject`: kept** | 20.5 |
| The same through `ssl`'s private object | 20.1 |
| OpenSSL reads the socket itself | 20.6 |

The cost is OpenSSL's own, so linking it from C would gain little, and would need its headers at every installation. Memory buffers also keep one
way of writing for both kinds of socket. This kernel has no TLS of its own.

#### Where that cost goes

`experiments/tls/record_costs.py` leaves the system calls out: 1,000 cold sessions, a request of two records and 10 KB, and an answer of 350 bytes.
EPYC of family 26, medians of 25 rounds in turn, in a quieter and a busier minute. Figures are µs.

| | Decrypting | Encrypting |
|---|---|---|
| Two memory buffers for each session | 10.3; 15.5 | 3.0; 4.2 |
| One pair of buffers for all sessions | 8.8; 13.6 | 3.2; 4.7 |
| **And no new object for each record: kept** | 8.6; 12.4 | 3.2; 4.6 |
| Through `ssl`'s private object | 8.6; 12.3 | 3.2; 4.6 |
| OpenSSL 3.0 called from C | 7.9; 10.8 | 3.3; 4.4 |
| OpenSSL 4.1 inside `cryptography`, through its raw bindings | 11.7, in the busier minute | 5.9 |
| The same with AES-128 in place of AES-256 | 11.2 | 5.7 |

The cipher is 2.7 µs of a request, and 0.1 of an answer. So an answer's 3 µs, and most of a request's other 5, are spent on a session's state, which has left
the caches since its last use. No binding changes that. Calling OpenSSL from C would save 1% of a node's CPU, and would rest on the layout of CPython's private
objects. The newer library and the shorter key save nothing in all. I had expected Python's calls and the cipher to matter, and neither does.

### Between nodes

`experiments/tls/peer_costs.py`: both ends of one message, with the system calls.

| Bytes | Plain, µs | TLS | TLS in slices of 256 KiB: kept |
|---|---|---|---|
| 100 | 17 to 22 | 23 to 37 | The same |
| 400,000 | 215 to 290 | 430 to 730 | 450 to 540 |
| 1,300,000 | | 1,820; 1,860 | 1,530; 1,490 |

The floor is the plain cost and 0.54 ns a byte for the cipher at both ends, so slices are within about a tenth of it. Slices of 64 and 128 KiB were no better.
A saturated node sends about 230 messages a second, in 10 to 20 turns. I did not merge more of them: by my estimate a third belong to range queries, and the others belong to different phases of a turn.

### Readers

Two cores, 50,000 events/s, two designs at a time on different cores, once each. `experiments/tls` has the second.

| | 1,500 streams: cores in nodes; in serving processes | A flood of polls: answers a second; cores in nodes; acknowledgement |
|---|---|---|
| Plain HTTP, for reference | 0.67; 0.33 | |
| **A relay in the node: kept** | 1.13; 0.34 | 3,151; 1.24; 68 ms |
| The node answers them itself | 1.15; none | 2,206; 1.87; 97 ms |
| The relay, gathering for 5 ms | 1.16; 0.36 | |

I expected relaying to cost a third of answering. For small stream messages it costs the node as much, so answering them there takes a fifth
less CPU in all. The relay stays because it bounds what a reader can cost the node: floods and large advertisers are rendered elsewhere, at a
lower priority.

Streams' messages now reach the relay through one channel for each serving process (`http/outbox.py`). A connection's own socket still carries all else, and any
message that is large, or whose client is slow. So back-pressure and the end of a connection work as before. With 1,200 streams and 4,400 messages a second, beside
the control and then swapped, nodes and serving processes took 0.97 and 1.09 cores against 1.09 and 1.17. That is 18 to 27 µs less for each message, nearly all in the node.

What is left in the node is 35 to 40 µs, of which the kernel's write has 20 to 30 and OpenSSL about 7. A native pass could save only the other 5, so I wrote none. Nor is
a message shared among subscribers: each states its own age, and the benchmark's 2,000 streams have 2,000 advertisers.

Sending readers to another process before the handshake is impossible on one address, since nothing tells them from senders yet.

### Handshakes

- With a quarter of the time in overload, probes took a quarter of each node. A tenth is kept.
- At first, a handshake that had been answered waited its turn again. In the history check's flood, 11 of 41 requests then got no answer. It is now
  finished at once, and none of 79 went unanswered. Few of such a flood get that far.
- Serving only the newest starved single connections of patient clients. Those that have waited 4 s now get every other turn.
- A thread was not tried. On shared cores it would have needed the old control by the node's wait for a core.
- Sessions resume at the node that made them, also after a renewal. That saved almost nothing here (2.16 against 2.21 ms), since the key exchange is
  the cost. So the Python client doesn't resume yet.

### What the change to balancing costs

Plain HTTP, half of the events in one advertiser, a core for each node, on a busy EPYC of family 26. The versions ran in turn, and every count was right.
The table has freshness p99 in ms, and in brackets the cores of the busiest node.

| | 0.4.0, which moves up to 30% a second | Today's balancing | None |
|---|---|---|---|
| Three nodes, 220,000 events/s, twice | 228; 343 | 254; 705 | 395; 492 |
| Five nodes, 330,000 | 202 (0.36) | 289 (0.39) | 298 (0.41) |
| Five nodes, 560,000 | 517 (0.56) | 292 (0.48) | 340 (0.48) |

The gaps are within this machine's noise, so the slower balancing shows no cost here, and balancing as such shows little gain. The versions also differ in their cost for each event.
With few nodes, each leads or folds a part of the dominant advertiser, and they differ too little. Balancing stays for [large clusters](growth-on-many-machines.md), where one node can be far busier than the rest.

### Steering at connection time

It is not built. Before the handshake, a gateway could only drop a connection, which would hit readers and health checks too. After it,
sending a newcomer away costs as much as any other move. A busy gateway does make fewer handshakes. Real steering needs clients to know the
gateways' loads before they connect.

## Mistakes on the way

- A piece of output was marked as encrypted only after its send, so a full socket had it encrypted twice. A model that read the code found that.
- A slow client was excused from deadlines until its local socket was empty. That can happen in the middle of a backlog. It is now excused for a
  time after each congestion.
