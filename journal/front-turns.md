# Turns: how a gateway batches, and what a turn costs

**Problem.** 0.2.0 acknowledged in 140 ms at the median, because a busy gateway flushed only every 150 ms. It did so because
a turn of the cluster cost about 30 ms of CPU. One sender that waited for each answer got 6.6 requests a second beside 120 of
others. The targets were a median of 50 ms, no more CPU than before, and 8 ms for a turn.

## What was built

| Piece | In place of |
|---|---|
| `Submit` and `Submitted` are one-way messages on one connection (`net/session.py`). Results leave as each partition has them. | A task, a call, a timer and a future for each gateway and leader, and a future for each part. A reply waited for its slowest partition, which needed three rules for sending parts apart. |
| `http/sockets.py` and `native/sockets.c` read and answer all repeating connections in one call each. | Parking, and a shortcut object for each connection |
| `Router.pack` sorts and packs a turn's rows in C. | Seven NumPy calls, and nine views for each partition |
| A request group looks at no event again unless some result is unusual or late. | Two NumPy passes for each reply |
| `ingest/linger.py` chooses the period. `partition/gathering.py` waits for the sources that are due, for writes and for syncs. | The beat's thirds and announcements, and the sync plan |

Submissions, appends and results are still three kinds of message. They belong to different phases of a turn, so one frame for
all three would seldom have held more than one.

## The designs, measured

Standard senders without readers, six nodes, on two 8-core machines of EPYC family 26 that also ran the generator. One run of
12 s on each, in opposite orders. `experiments/turns/` has the variants. Cores are those of the six nodes.

| Design | Cores | Wake-ups of the loops, a second | Acknowledgement p50; p99, ms |
|---|---|---|---|
| 0.2.0 | 2.04; 2.07 | 1,430; 1,240 | 148, 156; 259, 326 |
| Self-clocked: a turn when the last is answered | 4.35; 4.35 | 5,940; 6,040 | 61, 57; 188, 254 |
| A linger of 50 ms, each gateway at its own phase | 3.58; 3.45 | 4,440; 4,610 | 74, 67; 295, 239 |
| Turns coincide, but leaders write at once | 2.64; 2.90 | 2,670; 3,030 | 58, 63; 129, 357 |
| **Turns coincide, and leaders gather: kept** | 2.28, 2.11; 2.39 | 1,680, 1,730; 1,740 | 57, 54, 58; 142, 112, 118 |
| The same, with the sockets' pass in Python | 2.35; 2.37 | 1,830; 1,840 | 56, 58; 154, 252 |
| The same, lingering 25 ms | 2.95; 2.92 | 2,920; 2,930 | 38, 39; 188, 212 |
| 100 ms | 1.87; 1.99 | 1,290; 1,310 | 95, 101; 156, 179 |
| 150 ms | 1.90; 2.11 | 1,220; 1,010 | 141, 153; 320, 295 |

- **Self-clocking loses on both counts.** It makes as many turns as the CPU allows, each of which is cold, and the answers are no
  quicker because every turn queues behind the others. It survives in one place: under overload, an empty pipeline starts a turn at once.
- **Alignment is worth more than anything else here**: 0.8 cores, and gathering 0.5 more. So the wall clock stays, which the
  design had hoped to drop. What went is the protocol around it.
- **The native pass gains about 0.1 core of the loops' 1.9** (1.80, 1.79 and 1.92 against 1.95 and 1.98), which is near the noise. Most
  of the old cost of a request was the objects that it touched, and the Python variant avoids those too.
- Packing in C, warm, alone: 241 ns an event in 0.2.0, 189 with the sort in C, and 150 with one prefetch for each row in place
  of two for each value. A small table of slots, so that 4 KiB are cleared for each column and not 64, showed nothing warm (125 and 129).

## The miss: a turn still costs about 30 ms

The loops' CPU falls by 0.65 cores from 40 turns a second to 20, and by 0.28 from 20 to 10. That is about 30 ms a turn, or 5 ms
for each node, against a target of 8 ms in all. Where it goes in one node, from traces on a busy machine:

| | µs |
|---|---|
| 14 socket writes, at 55 to 90 each, nearly all in the kernel | 900 |
| About 13 wake-ups, each with its `epoll_wait`, read and frame | 1,300 |
| The protocol's polls, and the write | 1,300 |
| The log's thread: write, `fdatasync`, and waking up | 700 |
| The folds' set-up | 750 |
| The turn itself, besides its events | 500 |

Warm, the same Python takes a fifth of that. A virtual CPU that has halted for a millisecond comes back with cold caches
([waking up](waking-up.md)), so the cost follows the *distinct* code that a wake-up touches. Removing tasks and futures cut calls,
and hardly touched that. The kernel's part alone, 84 messages and 6 syncs, is 9 to 12 ms on these machines, so 8 ms is below
their floor. What would get near it is the whole protocol in C, or fewer nodes that lead. Neither is allowed or wanted.

So three times the turns cost what the cheaper requests saved, and 1.6 times the events for each CPU-second is out of reach at a
median of 50 ms. A longer linger would not reach it either: at 150 ms the nodes take about what 0.2.0 did.

### Two designs with fewer or cheaper messages

Six nodes at half the standard load without a replay, beside the control on other cores, and then with the cores swapped. Cores of the nodes:

| Design | Control | It |
|---|---|---|
| The follower that is no standby gets entries only with each heartbeat | 1.73; 1.66 | 1.75; 1.72 |
| Unix sockets between the nodes of one machine | 1.58; 1.86 | 1.54; 1.81 |

Neither is kept. The second gains 2%, and only on one machine. Packing the standard load onto five cores, so that none halts for long, gave 112,000 events
per CPU-second against 117,000 on fourteen. So neither the messages nor the halts are the cost. It is the cold Python: the interpreter has half of a node's samples.

### The median of 50 ms

It is 51 to 52 ms. Half a tick is 25. By a trace, submissions leave 4 ms after the tick, leaders write at 6.5, syncs end at 12.5, folds at 14, and answers
begin at 16.5. The rest is the 1.6 ms of writing them, and the generator, which gets 600 at once. A linger of 25 ms gives 38 ms, for a quarter more CPU in the nodes.

## Wrong guesses

- **That gateways send evenly.** The generator's idle connections come back grouped by gateway, so one gateway had 270 requests in
  a turn and another 11 or none. Leaders waited their full limit for the empty ones, and wrote 159 times a second with 280 syncs.
  Now a lingering gateway also reports an empty turn: 125 writes and 138 syncs.
- **That clocks agree.** Separate machines differed by 28 ms, over half a tick. Gateways now go by the clock of one leader, which
  each result carries.
- **That timers should share the turn's wake-up.** At 1 ms past the tick, a standby's fold held the write up by 2 to 4 ms. They
  now run at 30 ms.
- **That a light load needs no linger.** 80 requests a second, each a turn of its own, took a whole core. A gateway now lingers
  unless some connection sends 12 requests a second, which may mean that it waits for each answer. Beside 120 requests a second of
  others, such a sender gets 94 to 136, against 6.6. Alone it gets 135, against 378 on another machine with 0.2.0, because its own
  rate earns it a short linger.

## A bug that only the history check found

The native pass asks the poller for 64 sockets at a time. It marked a socket as waiting only if it had read a repeated POST from it.
Any other socket could be named again in the same pass, and was then read twice. Two pipelined polls were started together, and **their
answers came swapped**, once in 270 s with 400 pollers. For a POST in pieces, the second piece would have been dropped. No test had
input that arrived between two calls of the poller. Every socket that is read is now marked, and a test calls the pass twice.
