# Fewer leaders, and which of them a turn waits for

This continues [many leaders](many-leaders.md), with the timers and the method of [cores for loops](cores-for-loops.md). Machines had two cores and one node.
Counts were not checked unless stated.

## 24 machines: the slowest of many

With 24 partitions at 1.5 million events/s, the average part took 28 ms to its leader and back, and 41 to commit. The last part of a turn took 53 and 101.
I had suspected the largest advertiser's partition. But the last answer came from a dozen leaders in turn, mostly those whose hosts withheld the most time.
Machines were 13 to 31% idle. So a turn waits for the worst of 24 busy machines, and each of them spends much of its CPU on having 24 peers.

| Design, on the same machines, with the session at niceness -10 | A turn, ms | A loop runs; waits for a core | Idle cores |
|---|---|---|---|
| 24 partitions (half the spells had the niceness; with it, about 150 ms) | 183 | 53%; 26% | 0.39 |
| **12 partitions** | 79 | 38%; 13% | 0.70 |
| 12 partitions, and leaders send all their senders away | 117 | 39%; 11% | 0.75 |

Both runs with 12 saved all 1.5 million. In the third, one leader's host withheld a fifth of its time, and 82% of turns waited for it. So that design is not shown to lose, only not to gain.

**Kept:** a new cluster of n stores gets √(6n) partitions, but one for each store up to 12. Only 24 and 96 machines were run; the rest of the curve is a guess.
The price is a hotter largest partition: under the benchmark's skew it has 17% of all events with 12 partitions, and 14% with 24.

## 96 machines: the hottest leader, and its peers

The earlier runs' counters explain why 0.2.0 saved more. It kept clients off its 64 stores, so a store had 32 gateways and no senders.

| A sample of the leading machines, at 1.8 million offered | Packets a second | Cores for the virtual network | For the node |
|---|---|---|---|
| 0.2.0 | 3,300 to 4,200 | 0.38 to 0.56 | 0.30 to 0.44 |
| With every node a gateway | 9,900 to 13,300 | 0.68 to 0.78 | 0.36 to 0.51 |

One run with 24 partitions was offered 2.8 million. **Its generators were saturated and 6 s late, so it is no measure of capacity.** Its check also failed, with 26 wrong groups:
pending events had only 4 s to be saved, and were not, which probably explains them.

| Spell, in order | Saved a second | A turn, ms | Turns that waited for the hottest partition |
|---|---|---|---|
| The first 15 s, while nearly every leader moved | 1.2 million | 440 | 55% |
| The next 18 s | 1.8 million | 217 | 41% |
| Only 36 nodes keep senders: all 18 s; the last 3 s | 1.7; 2.2 million | 187; 112 | 53% |
| 0.2.0, next on the same machines | 2.4 million | | |

The hottest leader's machine had 0.19 cores idle and the average one 0.91, though it had sent away all but 14 of its connections. It still answers 96 gateways and 96
serving processes. **So here the limit is one partition on two cores, less what its peers cost, and the regression is not cured.** Keeping senders on fewer nodes
looked right in its last seconds, but the hottest partition had also just moved to a faster machine. One such run doesn't justify a second way of steering, so it stays an experiment.
An operator gets the same by giving the gateway role to a third of the nodes. Three times the load of 24 machines would need the largest advertiser split over partitions.

## Two faults in the measure of speed

[The measure of a machine's speed](machine-speed.md) had never been run on separate machines.

- **It measured the heap.** Its work built 2,000 lists. That took 1,470 µs in the median leader and 820 in a node without a fold, and stayed high after the leader had
  moved. So leaders looked slow, and 22 of 24 were moved within 20 s of the load's start. Earlier runs had made 22 to 32 moves on 24 machines. The work now allocates nothing.
- **It missed time that a host withholds.** Linux charges that to no thread. One of six machines lost 46% of its time for a whole run, 70% of turns waited for it, and
  the standard load fell 5 s behind. From its counters, its handicap was about 1.05, and is now 2. Gateways count that time too when they compare their load.
  I can't make a host withhold time, so the gain in latency is not measured.

Seven samples in place of 15 made leaders go back and forth every 20 s, with the old work. I went back to 15.
