# The cost of readers

**Problem.** Streams cost about 1,000 ns for each event, against a budget of 600, and range queries 640 against 250. Polls for each
CPU-second were 1.41 times 0.2.0's, against a target of 1.5, and their p99 had risen from 45 to 65 ms. A crowd of new readers never got in.

| | Result | What limits it |
|---|---|---|
| Streams | No measurable change: **missed** | The kernel's write, and then cache misses |
| Range queries | A tenth less in all, and the worker's part halved: **missed** | Seven wake-ups through cold code |
| Polls | 9% less CPU. Both 1.5 times 0.2.0 and its p99 are **missed** | A round's fixed cost, and what nodes use without any reader |
| A first answer | A quarter less for a poll, and a third less for a stream | No single part |
| The size of `serving/` | Unchanged, against an aim of 600 lines less: **missed** | See the end |

Unless stated, a figure is from one pair of three-node clusters that ran at the same time on six cores of a busy EPYC of family 26. They are
cores, from the kernel's accounting. Gaps under 5% are noise.

## Streams

500 streams got 3,300 messages a second, 55 for each fetch as in the standard load. Of a serving process's 32 µs for each message, the write took
14, Python's work on that message 8, and the fetch, the loop and the timers 10.

| Design | Serving, without | With | |
|---|---|---|---|
| One-way fetches with no task, future or timer; all messages made first and then written back to back | 0.141; 0.106; 0.107 | 0.137; 0.115; 0.105 | Kept, for what it does for polls |
| All processes update at the same moment, so that leaders run warm and readers are awake | 0.116 | 0.118 | Dropped: freshness p99 rose from 194 to 202 ms |
| The write by itself, in `experiments/stream_writes.py` | | | Below |

| µs for each write | BBR | Reno | BBR, and no reader to wake |
|---|---|---|---|
| Between renderings | 16.7 | 17.3 | 14.9 |
| Back to back, through a transport | 14.3 | 14.5 | 13.9 |
| `os.write` | 13.7 | 13.8 | 12.7 |
| One native pass | 12.6 | 13.0 | 11.5 |

So the write alone is 420 ns for each event on this machine, and not 310. In a busier hour it took 32 µs, and `perf` put two fifths of that on
releasing a lock with interrupts off, which I take to be the waking of the reader. A native pass would save about 1 µs beside the native `send` that feeds now have. It would also have to read the clock between
writes, since a paused process must not send a message that understates its age. I didn't put it in.

I expected the work for each message to fall when its calls were merged. It didn't. A message touches a dozen objects that the 150 ms since
the last one have pushed out of the caches, and whichever loop touches them first pays. Only fewer messages would help much, and they would be slower streams.

## Polls

6,000 polls a second from 6,000 connections, beside 1,000 events a second.

| Change | Serving; nodes, without | With | Median; p99 in ms, without | With |
|---|---|---|---|---|
| One-way fetches. Those that reach a partition together share one task and one check | 0.408; 0.679 | 0.410; 0.634 | 42; 71 | 40; 71 |
| The same with rounds of 30 ms | 0.492; 0.708 | 0.574; 0.738 | 49; 214 | 33; 156 |
| With rounds of 25 ms | 0.534; 0.722 | 0.690; 0.813 | 46; 267 | 28; 206 |
| **Rounds of 50 ms; a waiting poll is one object; a range that moves on isn't parsed: kept** | 0.444; 0.680 | 0.382; 0.643 | 43; 104 | 41; 85 |

The middle rows ran for 20 s across the turn of a minute, the last for 60 s. In the same setting 0.2.0 took 1.28 cores with a p99 of 46 ms, and the
kept design 1.02 with 74 ms: 1.25 times the polls for each CPU-second, and 1.57 times in the serving processes alone. The nodes took 0.44 of those cores with few
events and no reader at all. Six nodes with 12,000 polls a second, one run each in turn on the same busy cores, gave 1.12 times: serving 0.90 against 1.32,
and nodes 1.55 against 1.43. The earlier 1.41 came from a quiet machine, which I did not have.

A poll must wait for a check that began after it arrived, so its latency is the round. A round costs about 4 ms of cold code at both ends, whatever it
holds. I had hoped that cheaper fetches would pay for rounds half as long, but those cost a fifth more. The target for CPU is the binding one, so
rounds stay at the tick. The version with 25 ms is commit `08d12f8`.

The parser had been thought cheap enough for one poll in each minute. But all dashboards move on in the same half second, where it took 200 µs
each and set the p99. So a known poll with another range is recognised again, as in 0.2.0.

One-way replies are not batched. A node that leads several partitions sends one for each, and so needs no rule for a partition without a quorum.

## Range queries

50 queries a second for 6,000 advertisers, beside 40,000 events a second.

| Design | Worker | The leader's part | Gateways' processes |
|---|---|---|---|
| Before: sums cached in the worker, texts in the leader, and labels made in both | 0.065 | 0.025 | 0.062 |
| **One cache of sums at the leader; the worker only adds up, and reuses its reader: kept** | 0.031 | 0.034 | 0.062 |

The leader's part is from stack samples. Checking and touching each block's file had been a fifth of the remaining worker's time. It now happens when a
reader is made, or when a file can't be opened. Decoded pages are kept too, which is in both rows and is measured below.

A query wakes the gateway twice, the leader three times, a follower and the worker. Each runs code that last ran tens of milliseconds ago, and no function
has over a tenth. Reading blocks on the leader's loop would save two wake-ups, but a slow disk would then hold up events. Waiting for the next turn's
acknowledgements in place of a check would save two more, and add 25 ms to each query. I built neither.

## A crowd's first answers

`python -m tests.serving.measure_crowd` puts gateway, leader and worker in one process, without HTTP. µs for each reader, and the worker's part:

| | Poll | Stream |
|---|---|---|
| Before | 314; 147 | 877; 415 |
| Decoded pages are kept: a page holds ten advertisers, and each had read it again | 257; 105 | 588; 257 |
| Also no object for an empty window, MessagePack for pickle, and no Python call to label each window | 232; 79 | 410; 140 |
| An hour later, on a busier machine: before, and with everything | 334; 162 and 254; 87 | 806; 380 and 536; 193 |

The rest was in how a crowd behaves. These came from profiles of [the storm](storm-of-readers.md) and from reading, and were not timed one by one.

| Fault | Change |
|---|---|
| A new stream's fetch moved the cache without updating the others. All that had changed then took the slow path. | Every fetch is an update. Beside many busy streams, new ones wait for the next. At first idle ones counted too, and 720 streams that opened in turn took 95 s. |
| A new stream needed one fetch to be confirmed, and another for its provisional windows. | The first brings both. |
| A batch of 30 streams for each round trip left the workers idle. | A batch holds 150 streams or 500 polls. |
| In a long queue, the oldest readers gave up while their batch was being read. | The newest go first. |
| Hundreds of first messages in one iteration held up open streams' heartbeats, whose clients then left. | A channel takes 32 steps towards first messages in each iteration. |
| A small poll's refusal costs 70% of its answer, and its client asks again at once. | An advertiser under its fair share waits instead. |

I first refused polls that waited behind a backlog of loads, and loaded their windows for the next try. Under the storm that answered 8 polls a second,
against 1,950 with no refusals at all.

## Size

Two caches of roll-ups became one, a window's counts have one form in place of three, and the reply's wait for stragglers, one kind of refusal and the
streams' three counters of updates went. The moved range, fair shares and waiting streams added as much. I found no mechanism of a hundred lines that
could go without a feature or a bound: large windows, tops, replicas that stand in, deltas and compression each have a promise and a test.
