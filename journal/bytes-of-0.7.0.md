# Where the extra bytes of 0.7.0 go

**Problem.** [At the standard load](runs-of-0.7.0.md#the-standard-load), 0.7.0 moves 15 more bytes between nodes for each event than 0.6.0, and writes 25 more. Its serving processes take 0.15 cores more.

**Result.** Most of the bytes are a third copy of each minute's run of ids, which the third fold fetches. I found no plain waste, and changed nothing. **These figures are still worse than 0.6.0's.**

| Cause | Between nodes | To disks | How it is known |
|---|---|---|---|
| A third copy of the runs of ids | 14.6 | 14.6 | Each run was on three nodes, and on two under 0.6.0. One copy of two closings' runs is 525 MB, for 36 million measured events. |
| The second sync's mark | 0 | 1.9 | 187 commits a second, and a page of 4 KiB for each |
| Larger log entries | 0.4 | 0.8 | Counted. The cause was not traced. |
| More archives, indexes and blocks | Not counted apart | 2.5 | File sizes. Steps fall at other moments, so this may be only the edges of the measured time. |
| Updates for streams and polls | 1.3 | 0 | They were 0.6 *less* in the other pair. |
| Answers to queries | 0.5 | 0 | 66 a second, against 57 |
| **Sum** | **About 17** | **About 20** | About 5 bytes to disks remain unexplained. |

Over a long time, a copy of the runs costs 16 bytes an event. A fold needs the run to drop that minute's ids from memory, so the copy goes only if the fold does.
That fold is what lets [a slow machine hand over](lost-time.md) to either follower.

## The counts

Both versions ran `benchmarks.compare` at once, on 16 shared cores of a Xeon: six nodes, TLS, 400,000 events/s and 90 s. Every count was right.
The cores were too few, so freshness had a p99 of 1.6 s (0.6.0) and 2.2 s (0.7.0), and replays ran at a fifth of their usual speed. It is one pair.
A wrapper around `Connection.write` counted frames by topic. The kernel counted each thread's and process's writes.

| Bytes for each event | 0.6.0 | 0.7.0 |
|---|---|---|
| **Between nodes,** by the sockets | **274** | **282** |
| The logs' messages (`Bundle`), with reports of pace | 107.1 | 107.4 |
| Files (`ReadChunk`, `Store`) | 85.7 | 91.4 |
| Events to leaders (`Submit`, `Submitted`) | 44.5 | 44.7 |
| Streams and polls (`Fetches`, `Fetched`) | 32.7 | 34.0 |
| Queries (`ReadCounts`, `Load`) | 3.4 | 3.9 |
| **To disks** | **307** | **317** |
| The log | 162.8 | 163.5 |
| Its mark | Under 0.1 | 1.9 |
| Copies of files | 85.8 | 91.5 |
| Steps | 49.5 | 50.8 |
| The replay | 8.5 | 8.7 |

**This pair shows gaps of only 8 and 10.** Here 0.7.0's followers [spread their fetch](closings-that-dont-show.md#the-changes) of the second closing's runs until 6 to 15 s after the measured time.
With quick syncs that fetch takes 5 s, and falls inside it. So the first table takes the runs from their files' sizes. That they explain the release's figures is an inference: those runs were not repeated.

## Serving

| | 0.6.0 | 0.7.0 |
|---|---|---|
| Cores: serving processes | 0.28 | 0.38 |
| Cores: nodes | 2.62 | 2.47 |
| `ReadCounts` sent a second: by nodes | 47 | 0 |
| By serving processes | 10 | 66 |
| `Fetched` a second | 237 | 250 |

Queries that nodes used to answer are [now answered in the serving processes](cheaper-readers.md#levers). [Undoing that](capacity-of-0.7.0.md#why-serving-takes-twice-the-cpu) once took 0.07 cores off serving, and put 0.13 on the nodes.
So it probably explains half of the difference or more. I took no profile, and the rest is not traced.

## Wrong guesses

- **Pushed updates.** Fetches hardly stand at this load: there are as many requests as answers.
- **Reports of pace.** The logs' messages grew by no more than the entries in them did.
- **"Any 60 s will do."** A first pair, run in turn and not from a whole minute, differed by 1 byte between nodes. The runs come in one burst a minute, so the figure depends on where the measured time begins and ends.
  In that pair, serving took 0.28 and 0.42 cores, and nodes 2.61 and 2.68. A port in use ended its run of 0.7.0 before the counts were checked.
