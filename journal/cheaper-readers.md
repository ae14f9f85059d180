# Cheaper readers

**Problem.** At capacity, streams and queries took 1,340 ns for each event: half a core of three, which doesn't shrink with the rate.
The aim was a third of that, and a lighter loop. **The aim is missed.** Python calls fell by a fifth and bundles between nodes by over a quarter, but **no gain in total CPU was shown.**
Work has mostly moved from the nodes' loops to the serving processes.

## Method

Two clusters of three nodes ran at once under TLS, on two cores each. Each had 60,000 events/s with late ones, 2,000 streams and 100 queries a second.
Strain was held at 1, so streams got a message every 600 ms, as they do at capacity. Figures are ms of CPU a second, over 15 s. Stack samples divide them.
The machine's load average was 60 to 100, which made even these cores about 1.7 times slower. The two sides of a pair differ by about 5% with the same code.
**Each single lever had one pair, not swapped,** so only the counts are firm. No capacity point was run.

## Where it went

| | Nodes | Serving processes |
|---|---|---|
| 3,300 messages of streams | 125, of which about 60 are the kernel's write and 20 the cipher | 70 |
| Fetches, for streams and polls | 45 | 35 |
| 100 queries | 130, and 22 in the worker | 120 |
| Their checks of leadership, which the ledger counts among messages between nodes | 70 | |

I had expected streams to be most of it. Queries are half: one costs as much as 35 messages, and no function has a twentieth of that.

## Levers

| Lever | Gain by itself | Cost elsewhere | |
|---|---|---|---|
| **The next entry confirms a read** (`serving/riding.py`) | Nodes 993 to 950, on a side that was 6% slower in the code that both share. Bundles between nodes 254 to 185 a second. | A query's median went from 31 to 80 ms | Kept, only on a busy node |
| **Streams in one pass** (`http/broadcast.py`) | Serving processes' Python calls 76,000 to 46,000 a second. Beside the nodes' other work, the relay's pass fell by a fifth, and so did building messages. These two are from different runs. | | Kept |
| The same for the budgets' stream | 26.7 to 18.2 µs a message under TLS, and 9.0 to 7.6 without (`experiments/readers/writer.py`) | | Kept |
| No budgets heartbeat after a change | By reading, 2 messages a second for each ad server in place of 3.25, while states keep changing. Not timed. | | Kept |
| **Receipts in the serving process** | Readers' part of the nodes' loops 200 to 181, and no query is answered there | Serving processes 147 to 180 | Kept for the loop. **It saves no CPU.** |
| One look at the workers for all gateways' checks | Past capacity, these looks took 13. Now there are ten a second at most, however many gateways ask. Not timed after. | A stopped worker is noticed up to 0.1 s later | Kept |
| One watermark for fetches that come together | It was a quarter of a fetch's drafting. Not timed, since three gateways' fetches seldom come together. | | Kept |
| Old messages in the relay's one pass | Past capacity every message was over a second old, and was written by itself. Not timed. | A pause of 0.5 s within a pass of 2 ms can end its connections | Kept |
| Gathering a strained gateway's reads for 200 ms | 1,433 to 1,369 in all | A query's median went from 37 to 210 ms, and freshness from 449 to 497 | Dropped: `experiments/readers/gathering.patch`, measured on `03cec719` |

### Together

The levers of counts' streams and queries, except that for old messages, beside the same tree without them. The confirmation by entries was forced on. Counts are of 2 s.

| | Nodes | Serving processes | Sum | Python calls a second | Bundles a second |
|---|---|---|---|---|---|
| Without | 996 | 178 | 1,174 | 422,000 | 316 |
| With | 916 | 234 | 1,150 | 340,000 | 226 |
| Swapped, without | 605 | 178 | 783 | 290,000 | 112 |
| Swapped, with | 662 | 220 | 882 | 242,000 | 60 |

In the swapped pair both clusters took only a quarter of the requests while calls were counted, for a cause that I did not find. It is 13% worse with the changes, and I can't rule out that this is real.
Counts of events were not checked in these four runs. Two things ate the streams' gain:

- Two fifths of the queries had been answered in the nodes. Through the relay and a serving process they cost more. To undo that, let a receipt set `_reads_to_stay` again in `http/connection.py`.
- A read that waits for an entry outlasts timers that it used to beat. Rounds of fetches rose from 62 to 105 a second, since a round that finds a fetch unanswered asks for another in 25 ms.
  That would be the next thing to mend, with the timers of `Leaders._attempt` and `_hedged`.

### The next entry as a check

A read's check went to one follower, and after 5 ms to both. On full cores that timer fired for nearly every read: 109 times a second.
An entry that is appended after the read came, and then committed, proves the same. So a busy leader waits for that, for 150 ms at most, and then checks as before.
The pair above had a prototype, which waited for the answer to any later message. The kept form also waits for the entry's sync.
The simulator runs it under its usual faults and with deposed leaders, and catches a variant that takes an entry from before the read.
With it forced on, `checks.history --seed 1510 --tls --plain --duration 80 --requests 100 --crowd 40 --pollers 20 --faults kill,pause` passed, once: 7,547 reads and 11,999 messages of streams.

### Streams

A message took thirteen Python calls in two processes, and eleven copies. It now takes no call but the cipher's, and seven copies. The relay searched each for its age, although
that needs raising only after 250 ms, so a message now says until when it needs no look.

The gain is smaller than the calls suggest. Each loop still pays about a microsecond for each object that it is the first to touch. So I wrote no C: it would touch the same objects.
Streams with `delta`, and the three updates in a minute that relabel a window, still take the slower way.

### Wrong guesses

- I expected gathering to halve a query's cost, through warm caches. But 20 queries are of three kinds, and spread over three gateways and six partitions.
- I expected a query to cost less in a serving process than in the node. It costs the same, and the relay besides.
- Zeroing pages was 9% of one profile, and I suspected the relay's packets. That run was past capacity. In a steady one it was 1.5%.

## Not built

| Idea | Why not |
|---|---|
| No relay for TLS readers | Neither Python's `ssl` nor the bindings on PyPI can move a session, and this kernel has no TLS. A record layer of our own is ruled out. |
| The node keeps subscriptions, and the serving process passes a leader's update on whole | About 35 by the samples, for a second place that must know who is behind |
| A first poll goes straight to the leader | A poll that misses the cache costs twice a direct read: about 25 in all. But its next poll could then not be answered without a leader. |
| One fetch for each machine | It only halves a home's fetches at two nodes a machine. **A home's cost still grows with the gateways,** by a fetch of about 0.3 ms on this machine. |
| Followers serve fetches | It needs a run on many machines to judge. Three nodes have nothing to gain. |
| A busy home is fetched from less often | It would take freshness from the clusters that have least to spare |
