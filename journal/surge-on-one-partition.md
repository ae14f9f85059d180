# A surge on one partition

**Problem.** With an unannounced 2.5 million events/s on one campaign, other partitions' worst 10 s were 8 to 13 s ([growth](growth-on-many-machines.md)).

## Why their events were late

I scaled the load down tenfold, on four cores. A patch made the hot partition's leader sleep for each event that it folded.

    kestrel bench --nodes 6 --partitions 6 --rate 100000 --senders 400 --streams 200 --step 250000 --no-replay

- **Every plain request waited for the hot log,** since each has some event for it. Credit let 0.4 to 1.5 s of queue stand there, and a sender has 0.25 s for each request. The other logs mostly answered within 0.1 s.
- **Refused requests came straight back.** Gateways decoded the surge about five times over.
- **A fast leader refuses everybody before it cuts any credit.** It holds at most 32 MiB, and rows have 185 bytes. At a million events/s that is less than the wait at which credit is cut.

`Retry-After` plays no part, since these senders ignore it.

## The design

`ingest/surges.py` limits what a gateway has unanswered at a log that is slower than other partitions' logs. It refuses only the dominant advertiser's events, and only in requests that are
nearly all for that partition, so it never refuses mixed traffic. Such a refusal is sent after 0.25 s, which bounds the decoding of resends.

I decided against tighter credit for all, which would refuse mixed requests, and against priorities at the leader, which need a new message. Neither was built.

## Every run

Each was run once, on a busy machine.

| Code | Sleep for each event | Other partitions' worst 10 s |
|---|---|---|
| Before | 16 µs | 22.1 s |
| The limit, with a target of about 0.11 s | 16 µs | 1.5 s. The surge itself got almost nothing saved. |
| A target of 0.16 s, a floor, and an earlier start | 16 µs | 1.8 s |
| The same, with the leader's memory cut 64-fold by mistake | 16 µs | 4.9 s |
| A ceiling after the leader's refusal, with its memory cut 8-fold | 8 µs | 2.4 s. Senders barely kept up, so the target is now 0.12 s. |

On 24 machines, with the third row's code, other partitions' p99 was 0.28 to 0.51 s in each of the step's first 13 seconds. It was 1.09 s when the stripes opened, and 0.37 s six seconds later.
Later in that run it reached 2 s, with a starved leader and credit that a backlog of archiving had cut. The final target has only been run in `tests/gateway/test_overload_by_a_surge.py`.

With the final code on 20 cores of a quiet machine, `python -m benchmarks.neighbours flood` showed all of the others' probes within 0.5 s, in three plain runs and three with `--tls`.
Their p99 was 0.24, 0.25 and 0.27 s, and under TLS 0.26, 0.21 and 0.26 s. The flood had 1.5 to 2.0 million events/s saved. The old code was not run there.

## Large bodies

A body over 1 MiB kept its place in the window until its slowest log had answered, so others were refused whole. Shrinking the place once a log lacked credit still failed one run in twelve: the window
held that log just below the wait at which credit is cut. Leaving the log to its credit alone failed two in five, since credit starts at 32 MiB. Now a partition that has three quarters of a body
takes two bodies at a time, outside the window. Others then lost no event in ten runs.

## What is left

1. A backlog of archiving cuts credit, which refuses parts of mixed requests. It should start the limit on surges first.
2. Under TLS, a crowd with bodies of 64 KB saved 189,000 events/s, or 75% of what a few senders did. Ending their connections after many refusals gave 229,000.
   But that run had cheaper handshakes, and a better search found a capacity of 331,000. [Later runs](floods.md#a-second-round) showed the gain, and the change is in.
3. [Bug 380](bugs/bug-380-spike-on-a-slow-core.md) is open. On a busy machine refusals take about an eighth of the nodes' time, fresh memory a ninth, and steps up to a third. A window four times as large gained nothing.
4. A 429 with lists can come after 1.0 to 1.5 s, when a request waits for admission and then for its other events.
5. There are no fewer controls. The limit on parsed requests went, and this one came. It may be able to replace the leaders' credit.
