# A second crash: the machine's memory vouches for its disk

## The problem

With one machine down, a second process crashed and was back within a second, on its own disk. Its partitions stayed down until the first
machine returned, or an operator accepted a loss that had not happened (bug 375). A model that tested availability found it.

The takeover rule was right, given what it knew. The dead machine and the crashed process may have committed a record without the third
replica. A restarted process can't tell its own disk from an older copy, so its "I don't have that record" proved nothing.
Nothing on the disk can change this, since it would go back with the disk.

## Options

Only the last was built. The others were weighed on paper.

| Option | Verdict |
|---|---|
| Trust a restarted disk that reaches the witness in etcd | The witness lags by half a second, and by a whole outage of etcd. One disk that is put back would lose saved events. |
| Write the witness before each acknowledgement | Exact, but saving would wait for etcd, and stop with it. |
| Trust the disk if the boot's id and the folder's place are unchanged | A volume can be rolled back, or a copy written over it, without a reboot. |
| Keep the position in a descriptor that the supervisor holds | It dies with the supervisor, and `kestrel node` has none. |
| **Note the position in `/dev/shm` before each acknowledgement** | It outlives the process, and is in no snapshot of a disk. |

## The proof

A note is a run's incarnation, term and synced position. `Replica.poll` writes it first, and nothing else acknowledges or counts the
replica's own disk towards a commit. So the note is never behind what anyone has been told.

A later run speaks for the crashed one only if all of this holds (`log/vouching.py`):

1. It holds the lock of the notes' file, so the process that wrote them has ended.
2. The route names the very incarnation that wrote the note. A route that `--recover-metadata` has rebuilt names none.
3. Its log reaches the note's position, and has no damage of unknown extent.
4. Its folder is not a copy.

That is all that a clean stop proves too. The fence needs no note: a run that has ended can't acknowledge, which is all that a fence promises.
The witness is still checked, and the new term still skips positions.

The note also works the other way. A disk that falls short of it gets the durable mark of damage, with the position that it once
had. So disks that all go back during an outage of etcd are now noticed, unless their machines restart too (bugs 12 and 349).

## What a snapshot of memory does

| The machine | Result |
|---|---|
| Is paused, hibernated or migrated | Nothing goes back. Safe. |
| Boots from a snapshot of its disk | No notes, so the old rule applies. Safe. |
| Has only its disk put back | The note exposes it. Safe. |
| Goes back, with memory, to a moment after the run had ended | The note is that run's last, and stays true. The route names any later run that voted. Safe. |
| **Goes back, with memory, to a moment when the node ran** | Note and disk go back together, and agree. **Not safe.** |

The last case brings the process back as well, under the same incarnation, and the rule has always believed that process. The note gives its
successor the same standing, and no more. One thing did change: restarting only the process used to end the danger, and now it takes a reboot.
A loss needs a second failure before the node has caught up, and can reach no further back than the witness.

A guest has no general way to see this. The boot's id is part of the memory. Some hypervisors offer a generation id, but a proof that
rested on it would be absent on the others and in container checkpoints. So it is a stated limit. The simulator has it as a planted bug, and loses an event.

## Beside 0.4.0

The reply to a fence has two more fields at its end, which 0.4.0 ignores. It then waits as before, and a run of 0.4.0 leaves no note.
So the proof needs no level. `tests/upgrade/test_second_crash.py` runs both releases together.

## Results

The longest time for which any of six partitions saved nothing, at 5,000 events/s on a busy machine. Every count matched a recount.

| | 0.4.0, one run | Now, three runs |
|---|---|---|
| One node dies, and 8 s later a second crashes and restarts | 2 partitions waited for `trust-disks` | 2.2, 2.3 and 2.3 s |
| All three processes are killed, and one stays away | All 6 did | 3.9, 4.0 and 4.7 s |

One note takes 0.54 µs, and is written once for each partition and sync. A node's notes take 4 KiB for each 30 partitions.

The simulator ran 488 seeds of `tests/simulator/second_crash.py`, with 978 takeovers beside a dead machine, and no promise broke. Five planted bugs each lose a saved event:
not comparing the disk with the note, noting only now and then, a leader that notes nothing, taking a missing note for no progress, and notes that go back with the disk.

## Wrong guesses

- **"The note can be a second copy of `log/synced`."** Recovery would then find a short disk by itself. But a run on an outdated copy would overwrite
  the note, and the true disk would look outdated when it was put back. So notes belong to runs, and the voter's is kept.
- **"The folder's lock shows that the old run has ended."** Move a running node's folder aside, put a copy in its place, and that lock is free. The notes have their own.
- **"A leader with the proof may speak for two copied followers,"** as a running leader may. My first version allowed it, and I found it by rereading.
  Two followers can commit what the leader has yet to sync. A running leader still has that in memory, and a crashed one has not.
- **"A clean stop can delete the notes."** A copy from before the stop doesn't know of it. They now go when the replica or its folder has gone.
- Three tests used SIGKILL to stand for a power cut, and waited for an outage that no longer came. They now clear the notes too.

## What is left

After a power cut that one machine doesn't survive, there is no proof, and the partition waits. Status then says when the surviving logs end, and whether the
witness lies beyond. It gives times and no number of events: positions also count ticks and skips, and nothing bounds what came after the witness.
