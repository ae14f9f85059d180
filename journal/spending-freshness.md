# Spending freshness before refusing

**Problem.** Near its capacity a node spent a fifth of its CPU on streams, and a tenth on the fixed cost of turns. Both gave way only at a level of
overload, that is, once live work had queued for 0.4 to 0.6 s. By then events were refused, and under TLS clients had begun to probe on new connections.

## The design

- **One signal.** `gateway/strain.py` follows the share of its time in which the node's loop runs or waits for a core. Strain is 0 up to 70%, and
  grows with the square to 1 at 85%. A node that is hopelessly behind shows only 85 to 95%, since it still waits for syncs and peers.
  It began at 60% at first, but the standard load shows 51 to 72% when its six nodes share eight cores with the generator.
- **Streams** slow in proportion, from 150 to 600 ms. A process slows no further than to 1,000 messages a second. So a large cluster, whose
  machines are busy but have 40 to 170 streams each, keeps its freshness: slowing those would save it nothing.
- **Turns** double above a strain of 0.1, unless over 45% of the connections would then wait for one turn. That rule is older. With 3,000 connections and
  33 events a request, it allows long turns up to 445,000 events/s.
- Turns double only with up to six leaders. On [24 machines](growth-on-many-machines.md), long turns raised freshness p99 from 454 to 726 ms and saved no CPU.
- The levels of overload still do both, whatever the number of streams.

## Each lever by itself

`experiments/front/sitecustomize.py` has the controls. Two three-node clusters ran at once on two cores each, and then with the cores swapped.
The machine was an EPYC of family 26 with a load of 27 to 83. Figures are cores, of the nodes and of their serving processes.

| Lever | Load | Without | With | Price |
|---|---|---|---|---|
| Streams at full strain | TLS, 60,000 events/s, 1,200 streams | 1.13 + 0.18; 1.18 + 0.17 | 0.94 + 0.09; 0.88 + 0.09 | Messages every 400 ms, since each process had 400 streams |
| Turns of 100 ms | Plain, 100,000 events/s, no readers | 0.79; 0.81 | 0.69; 0.61 | Acknowledgement p50 from 46 to 80 ms |

So slower streams free 0.3 to 0.4 cores, and a turn of three nodes costs 10 to 20 ms.

The same pairs near their capacity, at 240,000 events/s in plain HTTP with 2,400 connections and 1,200 streams. Strain then began at 60%. Freshness p99, in s:

| Turned off | Without it | With everything |
|---|---|---|
| Long turns, also those of overload | 1.42; 1.62 | 0.64; 1.23 |
| Strain, which leaves the levels of overload | 26.6; 1.75 | 2.61; 0.88 |

## What I got wrong

- **That a wider window would help.** Near capacity it holds 150 ms of work, so requests queue and the level of overload rises well within the second that freshness
  allows. With 400 ms, beside the control at 230,000 events/s on two cores, freshness p99 was 2.4 and 1.2 s against 1.5 and 0.6. It stays.
- **That these levers would add their prototypes' 18 to 29% to the capacity.** A saturated 0.4.0 already slows its streams to 600 ms, through its
  levels of overload. Strain makes that state reachable without a backlog and without refusals. It does not raise what a saturated cluster saves.
- **That a run's first seconds don't matter.** Each connection needed two parsed requests before it joined the native pass, and a gateway parses about
  800 a second. So 3,000 senders that begin together left a backlog of two seconds, which a cluster near its capacity could not clear in the warm-up. A head
  that the gateway has seen before now joins after one request. That halves the count of parsed requests. I did not time it by itself.
- **That the generator had opened its connections before the load.** With P-384 a gateway makes about 100 handshakes a second, and the generator assumed
  as many. The rest then got a tenth of an overloaded node's time, and their streams counted as seconds late. It now assumes 70.

## Capacity

`python -m benchmarks.capacity RATE [--tls] [--checkout DIR]`, with this release's generator, on main with the cheaper log, decoding and steps. Clients and
nodes used P-384, which this OpenSSL prefers. Rates are thousands a second, and **bold** is carried. Every count was right in every run.

### In turn, on a shared machine

EPYC family 26 with a load of 14 to 33, commit `572c61bb` or just after, with `--warm-up 15s`. Such a machine gives about 60% of a quiet one's capacity.

| Version | Offered | Freshness p99, s | µs an event |
|---|---|---|---|
| 0.4.0, plain | 370 | **0.44**; 2.03; **0.71** | 6.7; 7.3; 7.3 |
| | 420 | 2.86 | 6.3 |
| Now, plain | 480 | 1.34; 2.20; **0.65** | 5.5; 6.1; 5.7 |
| | 520 | 1.54, while it saved 570 and cleared a backlog | 5.1 |
| Now, TLS | 370 | 1.57; 2.03; 1.94 | 8.2; 7.4; 7.9 |
| | 420 | 24 | 7.7 |

### Side by side, on a machine that ran nothing else

EPYC family 25, commit `9b1239b6` with the fix for large clusters. The three ran at once on ten cores each, which rotated. Strain then began at 60%. The machine's speed changed by a third
between rounds, so compare only within a row. The first round also paid for a cold machine.

| Round | 0.4.0, plain | Now, plain | Now, TLS |
|---|---|---|---|
| 1 | 400: 3.5 s | 470: 36 s | 370: 36 s |
| 2 | 350: 1.46 s | 410: 2.3 s | **310: 0.71 s** |
| 3 | **310: 0.38 s** | **360: 0.78 s** | **340: 0.78 s** |
| 4 | **330: 0.21 s** | **380: 0.22 s** | **360: 0.45 s** |
| 5 | **340: 0.52 s** | **400: 0.64 s** | **360: 0.52 s** |

The same on another such machine, on `f26be297` or just after, with `--warm-up 15s`. Nothing was stolen. All nine were carried, so they are lower bounds.

| Round | 0.4.0, plain | Now, plain | Now, TLS |
|---|---|---|---|
| 1 | **370: 0.49 s,** 6.6 µs | **430: 0.55 s,** 5.9 µs | **380: 0.73 s,** 6.8 µs |
| 2 | **430: 0.79 s,** 6.2 µs; saved 411 | **460: 0.47 s,** 5.5 µs | **410: 0.98 s,** 6.3 µs |
| 3 | **460: 0.52 s,** 5.6 µs | **530: 0.64 s,** 5.1 µs | **440: 0.75 s,** 6.1 µs |

The standard load ran there once, for 30 s with a replay, each version on 16 cores at the same time. Strain did not disturb it.

| | Freshness p99 | Acknowledgement p50; p99 | Events per CPU-second |
|---|---|---|---|
| 0.4.0 | 223 ms | 57; 120 ms | 106,637 |
| Now | 219 ms | 57; 124 ms | 106,261 |

An earlier attempt on such a machine was wasted. I had taken it for family 26, and nearly all 20 points were far past capacity.

### The distance to the floor

**The target under TLS, 1.3 times 0.4.0's plain capacity, is missed:** TLS carries about as much as 0.4.0 did in plain HTTP, or a little less. Plain HTTP carried about 1.15 times as much, against a target of 1.4, which is **missed** too. The ladders are coarse.

The front's share of a saturated cluster under TLS, from stack samples at 330,000 events/s on the shared machine. The floors are estimates, from the timings [in the TLS entry](tls-in-the-node.md).

| Stage | Cores of 3 | Floor | What the floor is |
|---|---|---|---|
| Reading and decrypting requests | 0.24 | 0.18 | The kernel's read, and OpenSSL on a cold session |
| Encrypting and writing answers | 0.17 | 0.15 | The kernel's write, which on loopback also delivers |
| Messages between nodes | 0.3 | 0.2 | The cipher, and the kernel's copies |
| Streams in the node, at their slowest | 0.19 | 0.13 | One write for each message |
| Serving processes, with 100 queries a second | 0.33 | 0.1 | |
| Queueing in admission, once requests wait | 0.1 | 0 | |

So the whole front could give about 0.55 cores more, or a fifth. The target needs that, and the rest from the folds and steps.

## What is left, in order

[A later entry](cost-of-requests.md) takes up the first four.

1. **A cluster under TLS that falls a second behind stays behind.** Clients probe on new connections, whose handshakes took 10 to 30% of the nodes. The trigger is usually the start of the load or a closing. Probes that reuse a connection would end that.
2. **The start of a load.** Plain HTTP sustains about a tenth more than it can begin with. A new connection's first request still takes the parser, at about 800 a second for each gateway.
3. **Admission's slow path** asks the kernel for each waiting request's age and sorts it fairly. That costs 5% of a node just when it has none to spare.
4. **Each range query has its own check of leadership,** which on a busy machine goes to both followers after 5 ms. Under strain it could wait for the next turn. I estimate 1 to 2%.
5. **Gateways decide on long turns one by one.** While they disagree, leaders still write at every tick.
6. Whether strain costs the peak load on six machines its 0.6 s. That has 1,000 streams for each node, and was not run.
