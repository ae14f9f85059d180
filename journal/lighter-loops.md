# Lighter loops: standbys' folds, and messages between nodes

## The problem

Capacity under TLS must reach 1.4 times 0.6.0's, and [slow machines](lost-time.md) need loops with room. Messages, the log's protocol, its writing and the live folds
were 3,100 of 7,650 ns an event, and a third fold had just been added. The aim was to halve them. **That is missed.** A loop with idle cores beside it is 9% lighter, and a
saturated cluster gains between nothing and 5%, which these runs don't resolve.

All figures are from a virtual machine of family 25 with OpenSSL 3.0. Its load average was 60 to 140, which made even reserved cores up to 1.7 times slower. Each run was made once
unless it says otherwise. Every count was right.

## Where it goes

Three nodes on three cores, six partitions, 300,000 events/s offered and 261,000 saved, in their first half minute. Stack samples divide the loops' 6,730 ns for each offered event.

| | ns | Of that |
|---|---|---|
| Three folds | 1,280 | Unpacking 310, hashing 95, marking ids 350, rules and caps 195, tallies 200 |
| Sending to peers | 550 | Encrypting and the kernel's send 425, encoding 65, checksums 30. Frames over 32 KiB have 300 of the 425. |
| Receiving from peers | Up to 660 | The loop's own native time 505, which also holds its waits; joining frames 70 |
| Python in `log/`, `partition/` and `storage/` | 530 | 445 polls a second. No function has 0.5%. |
| The log's thread, outside the loop | 250 | A third is clearing pages, before the log [turns direct](direct-log.md) |

**I expected costs that go by the turn, the partition and the peer.** At capacity they don't: turns are long by then, and all three nodes together send only 456 messages a second.
About three quarters of the cost goes by the event and the byte. So the levers are to fold less, to fold elsewhere, and to copy less.

## What was kept

### Standbys judge in a thread

A standby hands each group of at least 8,192 events to one thread, which unpacks them, hashes their ids and finds the duplicates. Those calls give up the interpreter's lock.
The loop then applies the rules and counts. Readers only ever touch the counts, so they need no lock. The one other user of the ids is the adoption of a run, which waits its turn.

Three nodes on five cores, three partitions, 300,000 events/s. The running nodes switched every 1.3 s, 125 periods in all. Cores for each node:

| | On the loop | In a thread |
|---|---|---|
| The loop | 0.557 | **0.507** |
| The whole process | 0.594 | 0.576 |

That is 500 ns an event off the loop, or 9%. An earlier run on crowded cores, which fell behind, gave 0.187 and 0.174.

- **lz4 stays on the loop.** It gives up the lock for each gateway's batch, and a thread would have to win it back 60 times for a group.
- **Tallies stay on the loop.** Their C allocates and raises as it goes, and a follower answers readers from them while there is no leader.
- **A leader does not do it.** Its entries are too small to pay for the handover, and senders wait for them.
- **A saturated machine does not do it.** That is a precaution, and was not timed.
- I expected the process to cost more, since large groups [did before](cold-folds.md). It did not.

### No second standby while all three machines are saturated

The second standby's fold is there for a handover from a slow machine. When all three machines are out of cores no heir would do better, and the fold only takes capacity. So the leader then
names one standby, as 0.6.0 always did. A machine is *saturated* after 3 s with under 40% of its cores free, if the node's own loop is busy. The fold comes back once its own machine has had
55% free for 20 s, or at once if the other standby is lost, cold or less fit. On a machine with over twelve cores, those are shares of twelve.

One full machine changes nothing, so a slow machine keeps its folds through a short fault. A CPU quota is not seen, so there all three fold.

**The price:** in a saturated cluster, a leader that is slow together with its first standby has no warm heir.

Two clusters at once on two cores each, and then swapped, for 24 s:

| 170,000 events/s offered | Three folds | Two |
|---|---|---|
| Kestrel's C, as a share of the nodes' samples | 13.8, 13.6% | 11.5, 10.9% |
| The loops, ns an event | 7,919; 7,710 | 7,760; 7,636 |
| The nodes' memory, MiB | 1,265; 1,249 | 1,088; 1,189 |
| Saved, thousands a second | 170; 171 | 158; 170 |
| Freshness p99, s | 0.9; 1.1 | 2.4; 2.0 |

That pair shows the fold going, and no gain. Three of its four runs were disturbed by needless handovers, as some loops waited far longer for a core than others.
Seven of nine saturated runs had such handovers, and one ended with all six leaders on one node. So a leader no longer hands over for lost time while it and the heir are both saturated.

A second pair had that rule, and the day's other changes. No leader moved in it. Both versions were just past capacity.

| 230,000 events/s offered | Three folds | Two |
|---|---|---|
| Kestrel's C, as a share of the nodes' samples | 17.5, 16.7% | 15.7, 14.0% |
| The whole cluster, ns an event | 7,999; 8,250 | 8,327; 7,957 |
| The nodes' memory, MiB | 1,342; 1,652 | 1,327; 1,277 |
| Saved, thousands a second | 229; 225 | 222; 229 |
| Freshness p99, s | 1.4; 2.2 | 2.1; 2.6 |

Both pairs had a bar of 30% free. Steps count as free, so a full machine still showed about 25%, and I suspect that folds were dropped late. The third pair has today's 40%, and no leader moved in it either.

| 215,000 events/s offered | Three folds | Two |
|---|---|---|
| Kestrel's C, as a share of the nodes' samples | 15.8, 16.3% | 14.1, 13.5% |
| The whole cluster, ns an event | 7,760; 8,884 | 7,768; 8,482 |
| The nodes' memory, MiB | 1,486; 1,558 | 1,304; 1,295 |
| Saved, thousands a second | 215; 206 | 214; 214 |
| Freshness p99, s | 0.64; 2.1 | 0.70; 1.3 |

**The memory falls by 12 to 17%, but the gain in CPU is not resolved:** 0 and 4.5% here. The profile, where a fold is 420 ns, had promised 4%. Freshness was worse with two folds in five of the six comparisons,
which I can't explain; runs of one version differ as much. A capacity run of 90 s on idle cores should decide whether this stays.

### One buffer for all peers' bytes

uvloop allocated 256 KiB for each TLS record, shrank it, and joined the records. The frame reader joined them again. Now all connections decrypt into one buffer, and each body is copied once.

| 150,000 events/s, as above | Before | After |
|---|---|---|
| libc's share of the nodes' samples | 10.1, 10.0% | 9.0, 9.3% |
| Of that, `_int_malloc` | 2.7, 2.3% | 1.8, 1.8% |
| The nodes' memory, MiB | 1,299; 1,329 | 1,210; 1,276 |
| The whole cluster, ns an event | 11,348; 11,805 | 11,090; 11,946 |

So it saves about 1% of a node, which the whole does not resolve. In a process with a clean heap it saves nothing.

## Tried and left

| Idea | Result |
|---|---|
| OpenSSL on the socket itself, with `TCP_CORK`, in place of uvloop's layer (`experiments/tls/direct_sockets.py`) | Both ends of 500 KB: 680 µs against 790 and 920, in two runs; 150 to 170 without TLS. For 100 bytes it is no better. That is at most 2% of the cluster, for a transport and a listener of our own. **It is the next lever here.** Most of the rest is the cipher, which OpenSSL 3.0 runs without vector instructions. |
| Standbys that fold every 1 or 3 s | `benchmarks/entries.py`, cold, three times: 255 to 320 ns at 0.3 s, 261 to 325 at 1 s, and 222 to 312 at 3 s. That is within the noise, and an heir would have more to do. |
| lz4 over the whole batch | 50 bytes an event against 56, in one batch. It would add a pass to every fold. Not timed. |

## Not built

| Idea | Why |
|---|---|
| Followers that apply the leader's verdicts | They would still unpack, hash, insert and count, since an heir needs the ids and the counts. By the profile that saves under a third of their fold, or 1% of the cluster, for a new message. |
| Followers that take ids and counts from the steps | An estimated 120 ns in place of 420, but an heir would need half a second more. |
| One write for each peer and iteration | A turn's messages to one peer belong to different phases, so few could join, and entries would wait behind a fold. |
| Fewer Python calls in the protocol | The small properties that could go are 40,000 calls a second, an estimated 50 ns. |
| A cheaper log thread | It is [near its floor](log-writer.md) once the log is direct. |

A profile of twelve nodes ran only on starved cores, and is of no use. So the costs that grow with the number of gateways were neither measured nor cut.

## Memory

`python -m benchmarks.ids --ids 2400000` gives 3.9 bytes for each remembered id at the peak, as [before](memory-of-folds.md), where a whole fold of 40,000 events/s took 180 MiB.
A third fold is thus 0.45 GiB for each 100,000 events/s, and the sizing guide now says 4 GiB in place of 3.5. No cluster was run until its default windows were full.

## Checks

- Six seeds of the simulator's faults run with every group of events sent through the thread's path.
- `checks.history --seed 1500 --tls`, on four nodes with kills, pauses and power cuts, on a copy in which groups of 32 events went to the thread and saturation came and went every 15 s: every promise held. So it did with `--seed 1501 --spread`, kills and pauses. Two of that run's recoveries took 35 s, with folds that took 10 s to build on starved cores. It had no control.
- The unpacker's long calls now give up the lock. 384 seeds of the fuzzer passed under AddressSanitizer and UBSan.
