# The control plane

Figures are from a 32-core virtual machine that other jobs were using too. `docs/deploy.md` has the current ones, and
the commands. Options without a figure were only reasoned about.

## Knowing who is alive

| Option | Verdict |
|---|---|
| An etcd lease for each node | 3,000 keep-alives every few seconds, and an etcd outage looks like everyone's death. |
| Gossip | Every node would hold every member. |
| **Nodes report to the coordinator, less often as the cluster grows** | 0.10 reports/s from a node at 3,000 nodes, and 11% of the coordinator's core. An idle cluster writes nothing to etcd. Chosen. |

Slow detection is acceptable because nothing urgent depends on it: replicas take over by themselves.

## Choosing the coordinator

"Whoever can't reach the coordinator takes over" lets one cut-off node steal the office again and again, and each new
coordinator restarts the clock that declares nodes gone. So a node first writes a challenge, which a coordinator that
hears most nodes deletes. Three named deputies try first, and the others wait a random time that grows with the cluster.
With 2,700 nodes left, the coordinator's death cost one change of term and 4.5 s, and changed no plan.

## Addresses

Watching all members costs each node memory in proportion to the cluster. Looking each one up on demand fails while etcd
is down. So the coordinator copies the records of the nodes that hold replicas (at most three for each partition) into
the watched prefix, and answers for the rest from memory. Up to 32 nodes, all are copied.

## A silent watch

etcd's guarantees (etcd.io/docs/v3.5/learning/api_guarantees) put no bound on a watch's delay, and a paused member
keeps its connections open. So a watch that has been silent for 2 s, or longer on the nodes of a large cluster that hold
no replica, asks its member what is new. At 3,000 nodes these probes were the only requests to an idle etcd, and cost
0.70 cores.

| Probe, on 320 keys | etcd's CPU for each, three members together, with 0.5 ms of idling |
|---|---|
| A linearizable scan of the prefix | 4.9 ms |
| A linearizable read of one key, and the scan only if the revision moved | 4.1 ms |
| A read of one key from this member alone | 2.3 ms |

The first guess was that the scan was the cost. Avoiding it gave 0.66 cores. The round between members matters more:
one scan of this member alone gives 0.56 cores, and is the simplest. Chosen.

## The next bottleneck

Starting 3,000 nodes delivers 1.16 million watch events, and losing 300 delivers 351,000, because every route change
goes to every node. That is 55 s and 30 s of etcd's CPU. Plans are written up to 127 keys in a transaction, so that they
reach a watcher as one message; route changes come from the replicas one at a time. Relaying routes through the replicas
would make etcd's load follow the partitions alone. It was not built, as the cluster forms in 10 s without it.

## Placement

The score is the sum of squared loads of nodes and machines, which isolates a whale without a rule for whales. A move
pays a toll of 12% of the giver's load. With 5% noise on 24 partitions, nothing moves in the last 80 of 100 rounds.

Wrong guesses:

- Breaking ties by name left the last partition only its own nodes to choose from, and one of six nodes got two
  copies of one rank. Ties now go a number of steps round the ring.
- Balancing while a node was down moved replicas between healthy nodes, to even out load that was about to return. It now
  waits until the node is back or replaced.

## Bugs that real clusters found

- **Status said healthy too early.** For up to 3 s after a replica was replaced, a file that the dead node had held still
  counted three copies. Replacing three nodes in turn, each as soon as status allowed, left a partition degraded for good.
  `kestrel cluster wait` now needs 6 s of unbroken health, and the leader counts a copy as missing until its holder answers.
- **`trust-disks` did nothing with one replica left.** A takeover needs a second disk, and partitions without a leader
  were never given new nodes. The order now replaces the missing nodes in the plan.
- **A leader with a full disk kept leading**, and refused events that the other two replicas could have saved. It now
  goes last in its plans.
