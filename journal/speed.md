# Speed of the live path

**Problem.** The standard load cost 5.3 cores, which is 75,000 saved events per CPU-second against a target of 100,000.
A read of the last hour took 147 ms at p99, against 50 ms.

All runs are single ones of `kestrel bench` on 32-core AMD EPYC virtual machines, and last 15 to 90 s unless stated.
*Shared* means a load average of 6 to 30 from other work, where differences under about 10% are noise. *Quiet* means a
machine that ran nothing else, though its host had other tenants.

## Where an event's time goes

Microseconds of CPU for each saved event, at the standard load on six nodes. The processes' figures come from the
benchmark. The nodes' share is split by one `perf` profile from before, and one of the first design with a beat.

| | Before | After |
|---|---|---|
| Nodes | 11.1 | 6.6 |
| of which the interpreter | 4.4 | 2.4 |
| the kernel | 3.4 | 2.3 |
| the native kernels | 1.2 | 1.0 |
| libc, uvloop, NumPy, msgspec and the rest | 2.0 | 0.9 |
| The slow path | 1.5 | 1.0, with changes to the archive's code |
| Readers' workers, and compaction | 0.8 | 0.5 |
| In all | 13.3 | 8.1 |

By task, `py-spy` divides a node's samples as below, after the change. It also counts threads that wait for the disk, and
a quarter of its samples show no Python frame, so read these as a ranking.

| Task | Samples |
|---|---|
| Folding, on leader and standby | 11% |
| Streams: writing and bookkeeping 7%, the leader's side 5% | 12% |
| Writing and syncing the log | 11% |
| Reading, parsing and decoding requests | 8% |
| Answering requests, mostly the socket write | 7% |
| Copying and checking archive files | 4% |
| Messages between nodes | about 6% |

## The beat

Nothing in the first profile was large. The cost was in how often things happened: each node woke for 2,000 requests a
second, and wrote, synced, replicated and folded up to 50 times. So busy gateways now flush on multiples of 75 ms of the
wall clock, a leader writes once it has heard from them all, and streams are polled just after every second flush.
Senders' sockets are read only just before the flush, which adds no delay to it.

Shared machine, standard load, no replay:

| Design | Node cores | Events per CPU-second | Acknowledgement p50, ms | Freshness p99, ms | Last hour p99, ms |
|---|---|---|---|---|---|
| Flush and write every 20 to 24 ms | 4.44 | 75,000 | 55 | 230 | 147 |
| Beat of 75 ms; the leader gathers for a fixed 8 ms | 3.05 | 104,000 | 77 | 262 | 53 |
| Beat of 90 ms; the leader waits for each gateway | 2.68 | 117,000 | 90 | 284 | 61 |
| Beat of 75 ms, likewise, and without the cycle below: **kept** | 2.64 | 124,000 | 70 | 198 | 43 |
| The same with replays running, and two closings | 2.94 | 109,000 | 71 | 194 | 40 |
| The same on the quiet machine, no replay | 3.05 | 105,000 | 82 | 208 | 48 |

With a fixed wait, a late gateway's events miss the poll and wait 150 ms for the next. The price of the beat is 15 to
30 ms on each acknowledgement. A gateway with under 160 requests a second doesn't keep it, and so a lightly loaded
cluster still pays its fixed costs many times a second.

Two simpler options were tried first, each beside its own control:

| Option | Node cores | Trouble |
|---|---|---|
| Flush and write every 40 ms, with higher malloc thresholds | 4.10 to 3.56 | Too little |
| Sleep 4 ms whenever the loop runs dry | 4.31 to 3.85 | Every hop waits: acknowledgement p50 49 to 74 ms, read p50 16 to 52 ms |

Two wrong guesses about when to leave the beat:

- **That senders who wait for answers show as one request a connection in each beat.** An answer that takes over a
  beat halves that, so the gateway stayed on the beat while its connections were the limit. Requests of 2 events had a
  freshness p99 of 3.8 s, on a machine whose disk was busy too. The test now includes the time to answer: 179 ms.
- **That leaving always speeds up answers.** A flush to many leaders is rare anyway, so with ten or more the beat stays.
  The gain of this alone was not measured.

## The tail

- **Garbage collection.** Young collections took 130 to 180 ms, on all nodes within two seconds. Each poll made a cycle,
  through `functools.cache` around a method, which kept its notes alive. Without it, about 500 objects were collectable
  after 25 s of load, all from start-up.
- **Queries behind streams.** A cutover makes every stream read blocks, in the same worker as queries. Streams now have
  their own. It came with the beat, so its share of the fall from 147 ms is unknown. It costs a process on each leader.
- **Notes for advertisers without streams.** Python ran for every changed advertiser. They are now sets built in C:
  2.3% of samples fell to 0.7%.

## The peak

`--scale 3 --no-replay`, on the quiet machine, which also runs the generators (7 cores). Its one disk took 750 to
800 MB/s, and was about 80% busy. *Stolen* is the time that its CPUs waited for the host, in the whole run.

| Nodes | | Freshness p99 | Refused | Events per CPU-second | Stolen |
|---|---|---|---|---|---|
| 18 | Beat left when connections ran short; streams up to 30% of the loop | 2.0 to 2.6 s before a kill | 0 | 67,000 | 38 s |
| 18 | Beat kept; streams up to 12% | 6.6 s | 0.22% | 62,000 | 252 s |
| 12 | The same | 2.6 s | 0.97% | 104,000 | 327 s |
| 12 | The same, 50 s before a kill | 454 to 741 ms in each 10 s | 0 | 95,000, with the kill | 10 s |
| 12 | The same, with the data in memory and so not durable | 432 ms | 0 | 110,000 | 2 s |

Messages grow with the square of the nodes, so 12 do better than 18. The margin on one machine is thin. At the peak,
3,000 connections can carry the load only while answers take under 250 ms, and beyond that the senders fall behind.

Killing one of the 12 nodes paused acknowledgements for 0.54 s, and the slowest took 1.6 s. Freshness p99 was then 1.6
to 1.7 s for the remaining 20 s, while the senders caught up. At the standard load the pause was 0.38 s.

## Other shapes

Shared machine, three nodes, `--scale 0.25 --duration 20s --no-replay` unless stated. Every count was right.

| Flags | Freshness p99, ms | Events per CPU-second |
|---|---|---|
| `--whale 0.8` | 170; 712 while another run saturated the disk | 103,000 |
| `--batch 2 --scale 0.1` | 179 | 33,000 |
| `--batch 10000` | 170 | 116,000 |
| `--ids long`; `--ids numeric` | 170; 169 | 103,000; 108,000 |
| `--campaigns 1e6` | 174 | 96,000 |
| `--too-late 0.3 --too-late-by 3h` | 185 | 81,000 |
| `--resent 3` | 190 | 37,000, or 147,000 with the copies |
| `--extra-bytes 4000 --scale 0.05` | 179 | 8,900 |
| `--resent 3 --extra-bytes 2000 --scale 0.03` | 186 | 5,900 |

The last at `--scale 0.25` offers 920 MB/s to three nodes on one disk. They saved half, answers took 12 s at the median,
and the run did not settle in 40 s, so it has no score. Duplicates are stored like any record, so a storm costs its bytes.

## Overload

Three nodes pinned to one core, with requests of 300 events. They saved 129,000 of 130,000 events/s and refused 0.7%.
They were then offered 390,000 for five minutes, with `--give-up 2s`.

| | |
|---|---|
| Saved | 163,000 events/s, as batches grow; 123,000 in the worst 10 s. Every count was right. |
| A light sender, about once a second | Never refused; 0.59 s at the median, 0.96 s at most |
| Stream messages and reads over 3 s old | 136 of about 135,000, all marked stale |
| Back to normal | The light sender waited 0.1 s after 3 s, and 0.02 s after 7 s |
| Memory | Rose from 2.1 to 5.4 GiB. That fits 49 million ids in three folds; the run ended before any could expire. |
| Closed to exact | 24 s at the median, 112 s at p99: the slow path shared the one core |

I repeated this on the later code, with a dedup window of one minute so that ids expire. Twice I took a rate that the nodes
carried for their capacity, and so offered only about twice the real one: 600,000 in requests of 300 events saved 260,000, and 480,000 in the standard
shape saved 235,000. Capacity in that shape is about 220,000. The run at 900,000 is in `docs/performance.md`. Memory now
levels off, though its peaks still crept from 4.2 to 4.6 GiB. Two such clusters ran beside it on other cores for part of the time.

## Not tried

- One poll for each leader node. It saves nothing while each node leads one partition, as from six nodes up.
- Rendering all of a poll's windows in one native call. Rendering is about 3% of samples.
- Reads without the round of confirmation. It is four small messages, 100 times a second.

No one cost is left that would give 200,000 events per CPU-second. Socket writes alone take 0.7 µs an event, and the
slow path and the two folds about 2 µs more, of the 5 µs that it allows.
