# Three regions

A standby cluster in another region would lose acknowledged events, so we stretch the three copies over three regions. Several
controls assumed that a round trip costs nothing. We looked for them in the simulator of whole nodes, and then with real nodes and
etcd in network namespaces (`benchmarks/regions.py`). All real figures are from a busy machine, with a load average of 20 to 86 on
32 cores, and at 20,000 events/s unless stated.

## One figure for distance

`cluster/distances.py` keeps the shortest round trip to each other zone in the last ten minutes. Everything below uses it.

| Option | Why not |
|---|---|
| The operator declares the distances | It goes stale when a provider changes a path, and the pings already exist. |
| Each peer's own past, also within a zone | A node that starts with a slow network would pass as normal. Within a zone we know that the answer is zero. |
| The shortest ever | After a lasting change of path, a region would be slow for good. |

## Slowness

At 10, 100 and 100 ms the far region's nodes called themselves slow, for ever. They now subtract the usual round trip. An added
80 ms on that link is still found within 2 s.

## Leaders: the fix that made things worse

We had assumed that leaders could be anywhere. But the false alarm had been doing something useful, since it moved leaders
away from the far region. A request waits for its slowest partition, and one led there costs 100 ms to reach and 100 ms to commit.

| At 10, 100 and 100 ms, one run each | Acknowledgement p50 | Freshness p99 |
|---|---|---|
| 0.4.0, with 600 senders | 98 ms | 0.29 s |
| No false alarm, leaders everywhere, 600 senders | Growing | 1 s, growing to 4 s before any fault |
| No leaders in the far region, 150 senders | 76 ms | 0.29 s |

So placement now keeps leaders out of a zone whose nearest neighbour is over 30 ms farther than those of two other zones. Requiring
two keeps all leaders from crowding into one region when another is lost. At 30, 50 and 70 ms no zone is remote.

The growth in the second row comes from the benchmark's senders. Each has one request in flight and a fixed batch every 250 ms, so
it can never catch up once an acknowledgement takes that long. At 100 ms on all links the median is 254 ms, and such senders fell 10 s
behind. With one request a second, freshness was 0.4 s.

## The log's timings: no change

We expected a third replica to campaign against the standby, since a takeover takes about ten round trips, and `RANK_DELAY` is
0.25 s. It did not: in 48 simulated runs, every handover and takeover took one term.

| Longest wait of an event, four runs each | Orderly stop | A region is lost, but not etcd's leader |
|---|---|---|
| 2 ms | 0.04 to 0.51 s | 0.53 to 1.01 s |
| 30, 50 and 70 ms | 0.27 to 0.62 s | 1.06 to 1.11 s |
| 100 ms each | 0.78 to 1.27 s | 1.61 to 1.74 s |

These include up to 0.5 s until the sender resends. If etcd's leader is lost too, its election comes first. That makes its election
timeout the largest lever left.

## The budget of background work

The budget aims at commits of 60 ms, and learns a higher aim by resting. At 100 ms it therefore rested for 3 of every 17 rounds,
with nothing to gain. The pacer now subtracts the round trip to the nearest follower, and `workers/budget.py` is unchanged. While that
follower is down, the resting still applies.

## Copying files

A transfer asked for one chunk at a time. A node now asks ahead for what one round trip carries at 160 MiB/s, shared by its transfers.

| One file of 96 MiB at 100 ms, in turn | One chunk at a time | Pipelined |
|---|---|---|
| A repair, in chunks of 1 MiB | 5.0, 3.8 and 4.0 MiB/s | 18.4, 17.5 and 17.0 MiB/s |
| For a closing, in chunks of 3 MiB | 11.0, 10.5 and 10.6 MiB/s | 33.9, 30.9 and 28.7 MiB/s |

That is far below the window. The processes that delay the link are the likely limit, but we did not check. A fixed depth would
have been simpler, but eight transfers with four chunks each would queue 96 MiB behind a time-out of 5 s, also within a zone.

## Not done

- The standard load on a quiet machine. One run of a quarter of it was fresh within 0.34 s, and 1.5 s when a region was lost.
  With 12,000 advertisers the benchmark did not end within 200 s of its load. Its check of the
  counts pays a round trip for each read, so allow for that.
- Real nodes with a region gone for longer than `--gone-after`. The simulator covers it.
- Packet loss, TLS, and a cut of only one of the three links.

## The standard load, once, without a result

`python -m benchmarks.regions --lose-for 20` on an idle machine seeded its history and ran its 90 s. A replay was activated during them. 66 s after the load it was still waiting
for pending events, closings and the replay, and was stopped to free the machine. That wait takes a few seconds without delayed links. The cause is not known: the links are emulated by
processes, which may not carry the lost region's catching up. Run it again with `--keep`.

### The cause was the benchmark

The emulator of the links dropped packets at that load: 2.5 to 5.4% of TCP segments were sent again. `benchmarks/delay.py` replaced it, with packets of 60,000 bytes, and
carries 250 MB/s on one connection at 70 ms. With it the replay was active 7 and 8 s after the load. The check of every count then pays a round trip for each of
some 25,000 reads, and two runs were stopped in it after 290 s.

## The standard load

`python -m benchmarks.regions --lose-for 20 --seconds 60 --history 3e6`, on commit `d2d7cc11`, in plain HTTP. Two ran at once, on 16 cores each of an otherwise idle machine. Every count was right.

| | Freshness p50; p99 | The worst 10 s | MB/s between regions |
|---|---|---|---|
| No fault | 204; 326 ms | 330 ms | 99 |
| The region of etcd's leader is lost | 217; 1,522 ms | 1,716 ms | 92 |
| | 223; 2,560 ms | 2,665 ms | 93 |
| | 298; 3,158 ms | **3,254 ms** | 93 |

The target of 3 s is missed in one run of three. We guessed that the lost region decides it, and then that writes to etcd's dead leader use up the client's connections. Both were wrong.

### Split votes in etcd

A log of each takeover's phases showed 0.9 and 1.2 s in all, and once 2.4 s. That time etcd's two remaining members had split their votes twice. Each draws its timeout in whole heartbeats,
so with our advice of 100 and 500 ms there were only five values to draw. We then cut off the leader of three members 40 times for each setting, at round trips of 30, 50 and 70 ms, with their data in memory.

| Heartbeat; timeout | Median until a new leader | Over 1.2 s | Longest | Needless elections in 5 minutes |
|---|---|---|---|---|
| 100; 500 ms | 0.72 s | 9 of 40 | 2.63 s | 0 |
| 50; 500 ms | 0.72 s | 4 | 1.77 s | 0 |
| 25; 500 ms | 0.79 s | 2 | 1.89 s | 0 |
| **35; 350 ms** | 0.55 s | 1 | 1.34 s | 0 |

etcd's guide asks for a timeout of ten round trips, and ours is five. A needless election costs Kestrel nothing unless a leader fails in the same second.

With 35 and 350 ms, three runs at the standard load had a worst 10 s of 1,751, 1,768 and 1,859 ms, and every count was right. The first had 12 cores of a busy machine. The other two ran at once, on 16 cores each.
In the last, senders took the whole 20 s to catch up, since each has one request in flight and an answer took nearly its 250 ms.
A fourth run, on a quiet machine, had 1.65 s. In all four the replay made progress only 43 to 47% of the time.
