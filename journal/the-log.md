# The log: seats and incarnations instead of a chain of segments

## The problem

An event is saved at two synced copies of three. The hard part is not the happy path but the restart: a process can't
tell whether its disk is the one it left, an older one or an empty one. BookKeeper lost data that way in 2021, and
Kafka's KIP-966 describes the same hole. The first plan answered with BookKeeper's shape: a chain of sealed
segments, a durable fence, and seal-and-open for every change of members.

## Options

These were compared on paper, by the states that each has to get right. Only the last was built.

| Option | For | Against |
|---|---|---|
| Raft for each partition | Known; needs no etcd for failover | Its vote must be durable, which is the very assumption that an emptied disk breaks. Consensus is better left to etcd. |
| A chain of segments, each with its own replicas | Replacing a replica copies nothing at first | The metadata holds every unarchived segment; readers and repair must follow the chain; every rejoin seals, which pauses the partition, and wedges it if etcd fails in between. |
| One route, whose seats name incarnations | One small record; each replica has the whole log | A new replica must copy the whole log. |

The last option's cost went away once the slow path became the archiver (`slow-path-is-the-archiver.md`): the log is
under a minute long.

## What fell out

**The fence needs no disk and no ballot.** Only the incarnation named in a seat is counted, and a restart ends it, so a
fence that a restart forgets is harmless. Before the swap, candidates only *extend* logs with entries of the one old
term, which are all prefixes of one sequence, so rivals can't damage each other's work. The swap alone picks the winner.
A takeover costs one read and one compare-and-swap in etcd.

**Rejoining needs no seal.** The leader proposes new seats, and until the store has answered it commits only on a quorum
of both the old and the new. The two unchanged replicas satisfy both, so nothing pauses, even if etcd never answers.
With seal-and-open, a swap that timed out would have stopped a healthy partition until etcd came back.

**The takeover rule is about pairs.** "Two that have not restarted, or all three" is the common case of one rule: for
each pair of seats, one unbroken run answers, or both answer and one has a sound disk. Stated that way it also covers a
term with a vacant seat (one unbroken replica is enough), and it refuses three restarts with two emptied disks, which
"all three" would have accepted and lost data on.

**A canvass comes before the fence, and a read of the store too.** A fence ends a term for good. A replica with a one-way
cut must not do that alone, and nobody should do it while etcd can't open the next term.

**A leader that hears nobody says so.** Otherwise a leader that can send but not receive keeps its followers loyal for
ever.

## Log time

My first sketch kept, for each follower, its clock minus the moment its acknowledgement arrived. After a pause of five
seconds the leader would read two old acknowledgements that agree with each other, conclude that the time is five seconds
earlier than it is, and serve stale answers as fresh. A sample is now an interval, from when the leader asked to when it
heard. Entries are stamped from the low ends, and age is measured from the high ends.

## What it can't do

Two disks that were both rolled back within one term look sound. No protocol can tell without a third witness.
