# Thin homes

**Problem.** On 24 machines a partition's leader ran 70 to 94% of the time, and was the last log of half of all turns. Its cost grew with the gateways and with its stripes, and idle cores can't help a loop.

## Where its time went

`python -m benchmarks.homes` runs many nodes at a low rate, so that only the fixed costs show. This is 20 nodes on eight cores of a Xeon, in plain HTTP, with 60,000 events/s, 1,000 streams and 100 queries a second.
The largest partition has six stripes. Figures are ms of a loop's CPU time in each second. Each column is one run of 15 s. Unchanged code gave 25 and 32 for the same figure, so read small differences as noise.

| | Before | Cheaper rounds, and standing fetches | With referrals forced on | The limit |
|---|---|---|---|---|
| **The spread home,** in all | 306 | 232; 237 | 204 | |
| Rounds | 92 | 15; 22 | 15 | 6: a question and an answer for each stripe, at 50 µs |
| Fetches | 37 | 31; 35 | 13 | 2: a fetch from each gateway in 2 s |
| Reading and decoding messages | 30 | 21; 23 | 28 | |
| **Other homes:** fetches | 42 | 25; 32 | 24, with those that they answer as standbys | 2 |
| **A stripe's leader:** rounds | 30 | 18; 20 | 19 | |
| Freshness, typical; slowest 1%, in ms | 96; 204 | 102; 196, and 110; 347 | 131; 254 | |

In the run with 347, acknowledgements took 267 ms in their slowest 1%, against 112 to 124 in the others. The disk was shared. All that is left is the log's own protocol, the gateways' parts and the fold.

On [24 machines](where-the-time-goes.md), with 48 gateways and 2 million events/s, homes ran 70 to 88% before, and 53 to 61% with the second column. A stream's fetch took 15 ms in place of 44.
Those two runs also differ in placement, and in what the hosts withheld.

## Each change

| Change | By itself | Cost |
|---|---|---|
| **A worker adds up small rounds too.** Each stripe's counts cost the loop 0.35 ms to unpack and load, however few they are, so parts now count as well as bytes. | With the next row, on 24 nodes and eight stripes: rounds 84 to 28 | The worker takes 0.03 cores |
| **Ten rounds a second** for four busy stripes or more, where queries had forced twenty. Streams' updates fall on those rounds, and wait for one that is due. | A stripe's leader: rounds 25 to 19 | A read of such a partition waits 25 ms longer on average, by reasoning |
| **Fetches that come together share their rendered windows.** | Nothing here, since no two streams follow one advertiser. Twenty fetches of one top render it once, by count. | |
| **Standing fetches** | Other homes' fetches 42 to 25 and 32. One fetch in twenty is still sent. | The leader keeps a fetch for 2 s |
| **Referrals** | The spread home's fetches 33 to 13 | Freshness by 25 ms, and by 55 in the slowest 1% |
| **A stripe's leader decodes its events once.** It had decoded them to check their share, and again to fold them. | 3 points of a loop of 64, by the profile of 24 machines. Not timed. | |

## Standing fetches

A process with 42 streams fetched from six or sixteen leaders, ten times a second. That was a third of all messages between 48 nodes. A leader now makes the sender's next fetch itself, and answers that too.

- It is no subscription that has to be ended. It lasts 20 answers, and a new fetch replaces it. The sender still works out what it wants in each round, and sends that if it differs.
- An answer's age counts from the fetch, less the time for which the leader says that it has held it. So an answer that is held up on its way still states its true age.
- A fetch was also the flow control. So an answer over 128 KiB is the last, and only processes with up to 100 streams take part. For more streams the fetch is a small part of the cost.

## Referrals

Pushing halves the messages, but the leader still renders and sends for each gateway. A standby has the same counts. Three things had kept it from serving them:

| Obstacle | Answer |
|---|---|
| It folds up to 0.25 s late | It catches up before it answers. It still learns of a commit only with the leader's next message. |
| It can't tell the age of its counts | The leader's last answer dates the standby's, and after a second the process asks the leader again. At first a later `as_of` counted too, for 2.5 s, which was [bug 1740](bugs/bug-1740-standbys-age-trusts-log-time.md). The figures here are from before that fix. |
| A slow follower is hidden by the quorum, and nothing moves it | The leader chooses for each standing fetch, by the paces that choose an heir. The process goes back at once if an answer is 0.2 s late. |

Referrals cost freshness, so only a leader that is over 60% busy makes them. **They have not run on separate machines.** The simulator has them for half of its time, and catches a standby's answers that are not dated.
It passed 28 seeds with them. With referrals forced on, `checks.history --seed 1661 --tls --plain --spread --nodes 4 --partitions 2 --duration 70 --faults kill,pause` passed once, with 13,755 messages of streams.
On an idle log, `as_of` moves only twice a second, so a process takes its standby for late and goes back. That is harmless.

| Not built | Why |
|---|---|
| One fetch for each machine | It only halves the cost at two nodes a machine, and one node's streams would depend on the other. |
| Another node passes the leader's answers on | The leader would still render, which is two fifths of the cost, and the path is as long as a standby's. |
| A thread sends the answers | It is the one way that costs no freshness, and would serve acknowledgements too. It needs a native pass over peers' connections. |
| Standbys answer polls and queries | Those need the leader's confirmation, which costs it nearly as much as the answer: 1% of a loop. |

## An attempt to break them

A model that wrote none of this read it, and ran the history check on one crowded machine. The check's new `--referrals` counts the updates that standbys send, and `always` makes every leader refer.

| Seed | Nodes and faults | Referrals | Updates from standbys | Result |
|---|---|---|---|---|
| 1740, 1741 | 3; kills, pauses, slow nodes, old and empty disks | Always | 3,540; 3,324 | Passed, before the fix of bug 1740 |
| 1742 | 4, spread; an upgrade from 0.6.0, with kills and pauses | Always | 823 | Passed. That fix came during the run. |
| 1748 | The same, not spread | Always | 954 | Passed |
| 1744 | 4, spread; cut links, lost packets, a hung disk | Always | 2,098 | Passed |
| 1745 | 3; clocks that jump | Always | 4,086; 3,998 | **Failed** with [bug 1742](bugs/bug-1742-network-stream-trusts-its-gateways-clock.md), and passed after its fix |
| 1747 | 8, spread; kills, pauses, damaged files | Always | 3,890 | Passed |
| 1746 | The same | **When busy** | 614 | Passed |
| 1743 | 8; `--surge 450000` | When busy | 0 | **Failed `substance`:** on eight shared cores the surge caused neither spreading nor referrals. Every other check held. |

In 1746 and 1747 a second client sent events to the leader and read its `/metrics` without a rest, to fill its loop. `--crowd 5` gave every gateway a stream.
Nodes that held no copy divided only 30 of 2,302 pieces of archives there, since most nodes led or held something. So that path has had little real use. The simulator passed seeds 17400 to 17440 with serving processes, half of them spread.

In 1747, streams' messages stated an age of 459 ms, and 1,355 in their oldest 1%. They were 106 and 720 ms old when they arrived. None was marked stale.

By reading, these hold too:

- A leader that has applied less than its standby refuses the fetch, and a confirmed read waits for its commit.
- A deposed leader forgets its decoded events before it applies another's entry.
- A part of an archive that fails its checksum leads to a whole download.

Needless spreading was judged only by reading, and by run 1743. A cramped partition's log is spread from 0.35 cores if its leader has no room for 2 to 5 s, also when a neighbour is to blame.
A leader's change during a return to one log is [bug 1741](bugs/bug-1741-takeover-in-a-return-to-one-log.md).

## Readers on full cores

Three nodes on three cores under TLS, at 230,000 events/s, with 8,100 messages of streams and 100 queries a second. One run, in ms of CPU a second, of 2,520 in all.

| | Nodes | Serving processes and workers | For each | The limit |
|---|---|---|---|---|
| Streams | 260, of which 158 are the cipher and the kernel's write, and 35 rendering | About 170 | 53 µs a message | 20 µs |
| Queries | 85 | About 235 | 3.2 ms | 0.2 ms |

**Readers were not made cheaper.** A query's profile is flat: no function has a twentieth of it, and each runs on cold caches, since three cores are shared by twelve processes. [An earlier attempt](cheaper-readers.md) found the same.
A message's largest part is its write. What is left for streams is how often they are sent.

A strained node used to slow its streams to 600 ms, just when acknowledgements were slowest, and freshness is the sum of the two. Now strain slows them sooner, but only to 400 ms. A lasting overload still takes them to 600.
Two clusters ran at once on two cores each, with 160,000 events/s under TLS and 2,000 streams, for 40 s. **It is one pair, not swapped, and the differences are within its noise.** Every count was right.

| | Messages a second | µs an event | Acknowledgement, slowest 1% | Freshness: typical; slowest 1%; slowest |
|---|---|---|---|---|
| Up to 600 ms | 8,900 | 11.27 | 354 ms | 204; 795; 1,132 ms |
| **Sooner, up to 400 ms** | 7,400 | 10.87 | 436 ms | 267; 741; 946 ms |

Slowing by the machine's idle cores was rejected on paper. A replay takes whatever is idle, and the loop's wait for a core already shows the rest.

## What stands in the way

- A leader still pays about 90 µs for each gateway's part and its result, twenty times a second: 9% of a loop at 48 gateways.
- A home loads each round's sum twice, into its fold and into what its checkpoint keeps.
