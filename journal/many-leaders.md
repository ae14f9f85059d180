# Many leaders: a longer linger, or relays

**Problem.** In each turn a gateway sends a frame to every leading node and gets one back. So a node's packets grow with the
cluster, whatever its load. With turns of 50 ms, 24 two-core machines saved only 1.0 million of 1.2 million events a second. The
virtual network's tunnel took more CPU than the node did.

## Two designs

- **Linger.** With 12 leading nodes or more, or while a turn takes over a tick to be saved, a gateway's turn comes every 100 ms.
  That halves the frames, and adds 25 ms to the median acknowledgement. It is three lines of `ingest/linger.py`.
- **Relays** (`experiments/relays`). The leaders form groups. A gateway sends one frame to each group, where a member gathers
  several gateways' frames and passes them on. A node's peers grow with the square root of the cluster. Relays ran on top of the linger.

Two-core machines, no replay, one run each, in turn, every count right:

| Machines | Offered | Linger | Relays |
|---|---|---|---|
| 24 | 1.2 million | Freshness p99 756 ms | 1,116 ms |
| 24 | 1.5 million | 1,481,000 saved; 1,584 ms | 1,334,000; 5,641 ms |
| 96 | 1.8 million | 1,633,000; 4.7 s | 1,617,000; 4.9 s |

| The median of the 96 machines | Linger | Relays |
|---|---|---|
| Packets a second | 10,970 | 7,415 |
| Cores: tunnel; node | 0.72; 0.44 | 0.63; 0.50 |
| A sampled event's wait for the network | 26 ms | 58 ms |

**The linger is kept.** Relays cut a third of the packets, but every byte crosses the network once more, and each event waits for
one more busy loop and one more gathering. A slow machine also delays its whole group.

## What I guessed wrong

I expected packets to be the limit on 96 machines. There the median machine had 0.8 of its 2 cores free, and a third fewer packets
changed nothing. With 3 million offered, only 920,000 were saved, and commits took up to a second. The likely limit is the partition of
the largest advertiser, which one leader must take whole, and which holds up every request that has one of its events. That was not
traced. **0.2.0 did better on those 96 machines**: it kept up with 1.8 million, at 4.4 s.

On 24 machines the first design gave 779 ms at 1.2 million, where 0.2.0 gave 10,176 in the next run. An earlier run of 0.2.0, on other
machines, gave 370. Three machines carried about 300,000, so 24 carry four to five times as much, against a target of seven.

## Not tried

Logs at the gateways would acknowledge an event where it arrives, and take the hottest leader out of the sender's wait. They change
what a receipt and a cursor mean. Splitting one advertiser over several partitions would lift the limit itself.
