# A storm of readers: not solved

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

## What to try next

- Serving processes that accept readers themselves, with the native pass in place of a transport, so that a reader costs a tenth.
- Newest first in the handover, as in the listener, so that some readers get in for good while the others time out.
- Clients that share one probe for each gateway, and back off for longer. The shipped client and the dashboard could; the ruler must not change.
