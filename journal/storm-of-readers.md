# A storm of readers

The first half of this entry is the attempt that failed. [The second](#the-second-attempt) mostly cured it.

**Problem.** Three nodes on three cores save 100,000 events a second, and then 12,000 streams and 12,000 pollers connect within seconds.
Acknowledgements should stay within 1.5 times their p99. On a quiet machine the rebuilt front saved 16,000 to 20,000 a second and
answered no poll. 0.2.0 saved 40,000 to 47,000, and answered 1,300 to 1,500 polls. Both took 22 s to acknowledge.

## What limits it

It is the cost of taking connections in, not of serving them. One run with half the streams got everyone in. It then answered 23,976 of
24,000 polls a second, and acknowledged within 129 ms at p99, with the nodes on one core and the serving processes on 1.8.

A reader costs its serving process about half a millisecond before admission sees it: the handover, a transport, the parser and the token.
Its exact windows must then be loaded. With 1.5 spare cores, 24,000 readers need about as long as a poller waits, which is 10 s. The state is
metastable, and three loops keep it:

- A stream that is silent for 1.1 s asks `/readyz` of up to three gateways, each on a new connection. The node served those at its own
  priority, so they took the CPU that the streams lacked.
- All pollers that have had no answer leave in the same second, and connect again behind their own dead connections.
- Each closed connection keeps a port. Past half the range, Linux searches for a free one, and the generator spends twelve cores on that.
  Its senders then stall too, whatever the cluster does.

I first took the nodes' profile for readers' connections that had not been diverted. Much of it was probes, and connections that were
accepted before their first bytes had come, so that nothing could tell where they belonged.

## What was tried

One run each, on a shared machine. Most had a wider range of ports. Only the first two rows have a profile of the same twelve seconds.

| Design | Result |
|---|---|
| Readers diverted unopened, serving at niceness 10 | The nodes used 2.1 cores, three quarters of it on connections. |
| **Deferred accept; `/readyz` answered without opening; streams refused while the handover is backed up: kept** | 1.3 cores, but at niceness 5, so the two differ in more than this. Calm for ten seconds, until the pollers timed out. |
| Pollers refused in the node too, on connections that stay open | Worse. They ask again at once, and refusing them took a third of a core for all three nodes. |
| Streams at niceness 2 and polls at 6 | The node got 45% of its core, and under a third of the events were saved. |
| Streams at 10, polls at 12, their workers at 5 | Nearly all events were saved for ten seconds, and the accept queue stayed short. But few streams opened. |
| Niceness 12 only while reads are shed | No better. Starved streams fall silent, and their clients probe and leave. |
| Serving processes drop connections that have hung up | No gain that I could see. |
| **A pass of accepts bounded by the time since the last: kept** | A full pass takes about 50 ms by the profile, and an answer needs five. With half the streams and the two rows above, one of two runs recovered. Without the bound, its one run did not. |

With what is kept, the full load still collapses. One gateway's counter gave about 45,000 events a second for the cluster, in a run that was not
checked to its end. That is level with 0.2.0 at best.

The kept changes might have slowed the recovery from a spike of reconnecting senders. Five runs each with and without the bound and the
deferred accept, in turn on three machines, both took 6 to 8 s, with thousands of time-outs. [An earlier commit](front-overload.md#new-connections)
had taken 3 s with none, on another machine. I did not find out whether the machines or the commits between make that difference.

## The second attempt

The same load, one run each on a busy machine unless stated. The steps are in order, and each includes those before it. None cured it alone, since the
state is metastable, so most rows give what the step removed from the profile.

| Step | What it showed |
|---|---|
| **Sockets without a transport.** A connection is a socket of the native pass from its accept on. One parser serves and refuses, behind one queue. | Still 15,900 saved. Probes were now 60% of the nodes' time, at about 150 µs each: I had deleted their shortcut. |
| **Tokens that are issued together share a commit.** | Issuing the pollers' 12,000 had taken 2.1 cores for 20 s. Now it is over before the streams come. |
| **A stream that takes advice waits, with comments.** A refused one comes back on a new connection, for as much as to open it. | No gain at first: my change raised an error whenever a stream got its head before it had begun. I read profiles for twenty minutes before I read the log. |
| **A repeated probe is answered at the accept,** by its bytes, and closed. | The generator's search for ports fell from 44% of its cores to nothing, for twelve seconds. The server must close first, or the client keeps the port. |
| Large batches of loads, newest first ([readers' cost](cost-of-readers.md)), and that error mended | 53,000 saved, 8 polls a second. A third of the serving processes' time went on parsing, half of it for refusals. |
| **Light readers are never refused.** Side by side with the row above. | 61,000 saved, 1,950 polls a second. A poll's refusal costs about 70% of its answer, and the poller asks again at once. |
| Niceness of streams and of polls, on an idle machine: 5 and 10; 5 and 5; **2 and 10** | 35,000; 41,000; 99,700 saved with 16,600 polls. The machine's speed also differed by two times, so this is weak evidence. |
| **Streams open 32 at a time, and a poll whose range has moved skips the parser.** | Before, one iteration took up to 2.4 s, and the last row broke down at the next whole minute. |

With all of it, on an idle machine:

| Commit | Saved a second | Acknowledgement p99, ms; without the readers | Polls a second; their p99 |
|---|---|---|---|
| `ed0e618` | All, three times | 115, 124, 97 | 24,000; 2.9, 2.7, 1.9 s |
| `3bd0aa9` | 95,700; all; all | 1,616, 99, 103; 85, 75, 76 | 1,073; 24,000; 24,000; 25, 2.3, 1.4 s |

**What limits it now** is the first ten seconds. Both processes spend about 180 µs on a new reader's connection, and its first answer takes 250 to 540 more,
with no large part. On a slow core that outlasts the pollers' patience, and the loop of reconnecting returns.

## Wrong guesses

- **That cheaper connections would be enough.** By themselves they changed nothing. What mattered was that no client has a reason to come back.
- **That refusing is the way to shed readers.** It is only when a refusal is much cheaper than an answer, and keeps the client away.
- **That TLS needed no queue.** Without the listener's, handshakes went oldest first, and a flood of connections stopped saving for 29 s (history check, seed 10071).
  They now wait in the same kind of queue, and the same seed passes.
