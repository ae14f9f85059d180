# The log's files, and keeping copies

## One frame for a partition's whole state

**Problem.** Partitions share log files, which are deleted out of order and may be missing or damaged. Recovery must never
revive a cancelled entry, or join entries from two terms.

| Option | Verdict |
|---|---|
| Replay separate truncate, snapshot and drop frames in order | Each is safe to delete only after everything that it hides, so one stuck partition pins other partitions' files. A lost truncate frame silently revives entries. Not built. |
| Stop at the first damage, for all partitions | Simple, but one flipped bit in an old file costs every partition its log. Not built. |
| One self-contained head, and entries stamped with a random run number | Chosen. Only the latest head matters, it can be copied forward at any time, and a cancelled entry matches no head. It costs rewriting the checkpoint at each change of term. |

## Telling a torn write from damage

A valid frame after a bad one proves nothing, because the sectors of one batch can reach the disk in any order. So each
frame names its batch's start, and only a later batch is proof. That leaves the last batch, and a missing last file.
Syncing a marker after each commit would settle both, at two syncs a commit. The marker is written but not synced, which
settles them except just after a power cut.

## Deleting by answers, not by age

The first plan compared a file's modification time with the clock. A clock that is minutes ahead, or a paused cluster,
would then end the grace period of a file that is about to be published. The collector counts confirmed answers instead,
and uses the modification time only to see whether it changed.

Pinning the files of a move in the leader's memory was considered. It doesn't survive a takeover, and does nothing about
holders whose disks have gone back. Having two holders verify before a published file is deleted covers both.

## Bugs found

| Bug | Found by |
|---|---|
| With the only log file gone, a partition came back blank but not marked damaged. | The seeded damage test, seed 1 |
| When damage took the head that followed a drop, reopening the partition cleared the damaged mark. | The same test, 58 of 600 seeds |
| Cancelling a transfer closed its file while a thread could still be syncing it, which would have stopped the node. | Reading the code |
| For up to 3 s after a replica was replaced, status showed no missing copies although some were. | A test that replaced three machines in quick succession |
| A node that offered the last copy was ignored while the holder's own, hopeless fetch of that file was under way. | The test of a spare copy that turns out to be the last |
| After a takeover, a former holder kept its outdated list, and so its copies, for two more minutes. The list now lapses after six rounds of collection. | The test that moves, collects and damages files at once |
| A leader whose disk alone was full kept leading, and refused every event. | The full-disk test on a real cluster |

One cluster test was itself wrong. It counted a repaired node's intact files against the number in the status, and files
that compaction had retired made up the count. It then destroyed the only good copies too early. It now checks each file
that the checkpoint lists.
