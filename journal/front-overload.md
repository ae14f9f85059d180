# Overload: one signal, a window, and a fair queue

**Problem.** 31 controls with about 200 constants each cured one benchmark, and together they hung, throttled or collapsed. Senders
with a time-out never recovered from a spike, a flushed backlog held live events for 8 to 21 s, and 400 stalled uploads shut an
idle gateway. The simulator ran none of the controls.

[Long bodies](admitting-long-bodies.md) and [TLS](tls-in-the-node.md) were redesigned later.

## What there is now

| Control | Decides | Constants |
|---|---|---|
| `overload.py` | The level: what is shed, from waits that stay above 25 ms | 4 |
| `fair.py` | Who goes first, for senders and readers | 1 |
| `ingest/linger.py` | When a turn is ([turns](front-turns.md)) | 5 |
| `ingest/window.py` | How much a turn may take | 7 |
| `ingest/admission.py` | What waits, and what is refused | 3 |
| `partition/credits.py`, with `ingest/dispatch.py` | What one partition takes | 6 |
| `ingest/large.py` | Bodies over 1 MiB, in pieces | 2 |
| `http/listener.py` | Which new connections are opened | 6 |
| `gateway/balance.py` | Which senders are steered away | 7 |
| `serving/admission.py`, `serving/rounds.py`, `gateway/pools.py` | The same for readers, their pace, and their processes | 10 |

That is 12 controls with 51 constants; the target was 10 and 50. `tests/simulator/front.py` runs the production `Ingest` and
`Credits` on virtual time, and nine planted bugs must each break it.

## How the admission came about

Three nodes on one core of a separate machine, with 400,000 events/s offered by 3,000 connections. One run each, on machines that
differ by 30%. 0.2.0 saved 47,000 and 64,000 a second there.

| Design | Saved a second | What went wrong |
|---|---|---|
| A fixed quantum of 2 MiB in each iteration of the loop, and no window | 69,000 to 80,000 | An iteration took 140 ms, and an answer needs five. Leaders cut their credit, so 85 to 95% of refusals came *after* decoding and packing. |
| A window of 100 ms by Little's law, at least 256 KiB, clocked by the answers | 83,000, then 25,000 | The round trip has a floor near 245 ms when ten threads share a core. So the window shrank without end, and folds cost 5 µs an event. |
| **150 ms, at least 3 MiB, on a tick of 100 ms, refusals in one pass: kept** | 100,000 to 115,000 | Refusing still takes 9% of the core. |

Little's law alone would also throttle a cluster whose disks or network are merely slow. So the window opens with the eighth
power of the node's idle share. With the fourth, a core of its own stayed 11% idle in the simulator.

**A refusal is sent after 0.5 s, not at once.** A sender with a backlog uses a free connection immediately, so the rate of
refusals is the number of connections over the time for which each is held. At once, that would be the whole core. With 0.65 s, 18 of 15,894 came just after the promised second.

**A backlog needed more.** Live senders' p99 beside 1,200 senders of 200 KB bodies, on one core:

| Change | Live p99, s |
|---|---|
| 0.2.0 | 14 to 16 |
| The fair queue alone | 14 to 17 |
| No search for a known poll in a POST's body, which had taken a fifth of the core | Not timed alone |
| Bodies over 64 KiB have no claim to the window's minimum | 4.5; 9.3 |
| They get in only below a third of the window | 1.2; 2.6 |

The fair queue did admit the live requests first. But each live connection has one request in flight and 250 ms for it, and
behind the admitted bulk the round trip was 300 ms. Fair admission is worth nothing unless what is in flight is short too.

## What the simulator found

- **Refusing whatever had waited 100 ms left the core idle.** Pipelined connections all waited for their refusals at once, and 74 to 89%
  of the capacity was used. An overdue request now fills a short turn.
- **Serving every overdue request refused nobody.** Senders that wait for their answers were all slowed to 0.6 s, and none was told.
  So overdue requests fill only a quarter of a turn.
- **A light request became overdue in turns that had no room at all.** Now only one that was passed over does.
- **Credit that was used up refused light senders for a second.** A fifth of the leader's rate is now granted beyond it, lightest first,
  by cutting the turn's rows for that partition at the allowance.
- **Credit swung.** One short wait between two large batches ended the cut, and the queue was back at 1 s. The cut now ends by the
  mean wait of bytes, and credit returns by doubling. Waits stay under 0.45 s.

## New connections

The kernel's queue is kept empty, and connections are opened newest first. With 12,000 senders that connect for each event and
give up after 2 s, none timed out during an 8 s spike on one core, and the last refusal came 3 s after it. 0.2.0 took 23 to over 42 s.

Refusing by closing was wrong for pollers, which connect again at once: accepting and closing took a quarter of each node. A
whole request now gets its 429 on a connection that stays open and keeps waiting.

A sender that must connect anew during such a spike is refused like the crowd: its p99 was 6 to 10 s. Nothing tells them apart
before their first request, since each has its own address.

### Refusing a crowd within a second

After [sockets lost their transports](storm-of-readers.md#the-second-attempt), the queue moved from the listener to the parser (`http/arrivals.py`), and takes
a request's age from the kernel. Two aims then pull apart. Each refusal must come within a second, and each takes CPU from the recovery.
**The limit is the cost of a refusal,** most of it the kernel's accept, send and close. 4,500 clients that come straight back ask for more of those than
a third of a core can make. Times are until the spike's last failed attempt. Floods are the history check's, with three nodes on one core.

| Design | Spike | Flood of connections |
|---|---|---|
| No queue: parsed as they are read (`experiments/controls`) | 11 s, on a fully busy machine | Not run |
| 512 accepts in a pass, refusals through the parser | 3 s on a busy machine, with 2,500 time-outs a second | 43 of 6,669 late, up to 1.03 s |
| Accepts for 50 ms, and new senders refused unopened | 6 s. On a fully busy machine 18, 18, 20 s. | None late in two runs, but 16% got no answer. On busy cores, 288 were late. |
| Accepts for 25 ms | 4, 4, 5 s | Not run |
| **Accepts for 12 ms: kept** | 4, 3 s, with no time-out after its fourth second | 839 of 7,311 late, up to 1.30 s; 36 of 6,034, up to 1.10 s. 1% got no answer. |
| The same, but a request that is over 0.8 s old is served, never refused (`3bd0aa9`) | 6, 5, 6 s | None late, but 16 and 70% got no answer in 2 s |

The last design passes the check, and is worse for every client: a 429 after 1.2 s is more use than a time-out. So it was reverted, and the check still fails there.
Under TLS a request's wait in its relay is unknown, so it is refused after 0.25 s. The slowest 429 of events fell from 1.18 s to 0.61.

### The backlog again

Live senders' p99, on one core:

| Change | Idle machine | Fully busy machine |
|---|---|---|
| Uploads read 64 at a time, up to 8 MiB in one iteration | Not run; 0.84 s on a half-busy one | 11, 8.2, 5.0 s |
| The same without the window; without credits | | 17 s; 1.6 s |
| **Read in slices of a third of the loop's time** | 1.2, 0.61, 0.72 s | Not run |
| Bulk also earns its room, as in slow start (`0d889fa`) | 1.2, 0.71, 0.63 s | Not run |

I expected the slow start to cut the tail at the flood's beginning. These runs show no gain from it, and the backlog was saved more slowly: 45,000 to 126,000
a second against 151,000 to 195,000, though beside one more load. So I took it out again.
One partition's credits do nothing for this load, where all are equally slow. They are for a slow leader.

## Stalled uploads

Room was reserved by `Content-Length`. Now only bytes that have arrived count, and a body that stops for 2 s while half the room is
in use gets 408. The slowest batch beside 400 stalled heads took 0.06 s, against 25 s.

## Not reached

The four packages were to be a fifth smaller. They went from 10,164 lines of Python to 10,089, with 142 more in `overload.py` and `fair.py`.
So they did not shrink. The lobby, the beat, both bypasses and
the moving averages went, and about as much came: credits, the window, the listener, conditional polls and new endpoints' shapes.

A second design dropped asyncio's transports, two of the three places that recognised a request, and the parser's own shortcut for repeated heads.
The packages then had 10,074 lines, since writing to sockets and the cure for storms took what that saved. Most of the rest is documented behaviour:
HTTP/1.0, pipelines, TLS relays, tops, deltas, and 600 lines of OpenAPI. There are still 12 controls.
