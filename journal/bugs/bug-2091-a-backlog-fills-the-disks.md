# Bug 2091: a backlog filled the disks for good

**Fixed.** Found by a model that wrote none of the code.

## How it showed

Senders flushed a backlog that fits the disks once it is archived. In 2 of the finder's 9 runs, the disks ended full of log, and no step could be written. Its script held in all 6 of my runs of 0.7.0.
It showed in 2 of 4 with even traffic, more events and the step workers paused at first. Two nodes then had 0 bytes free, with 1,150 MiB of log each.

## Cause

Events were admitted until 256 MiB were left, however much the log would need to be archived. All partitions share each log file, so six steps could use up that room before any file was freed.
Steps and copies then took the last byte, and freeing the log needs a write. A follower with a smaller disk also went on appending for as long as the other had room.

## Fix

| Part | |
|---|---|
| Admission | A leader refuses events once its node's unarchived log equals the room beyond 256 MiB, and late events from half of that. A log far below the node's mean goes on. |
| Thinning | On a full disk, archived entries give their blocks back in place. That needs no write, so it also runs at a start with 0 bytes free. |
| Steps | Under 2 GiB free they shrink in proportion. |
| Other files | They leave the last 32 MiB to the log. Runs leave 256 MiB, and spills 160. |
| Followers | Under 128 MiB they take no events, unless their leader has committed nothing for 3 s. They still take checkpoints. |

| Other option | Why not |
|---|---|
| Carry entries forward at any gain | It needs room for a file's live entries, which a stuck disk lacks. |
| Delete a file before its checkpoint is synced | If all three nodes did so and crashed, the records since the last checkpoint would be gone. |
| Punch whole frames, headers too | Recovery could not tell that from damage, and would doubt any log that had been idle since. |
| Call the disk full sooner | Leaders hand over when their disk is full. With 0.7.0 the script's runs reached 57 to 89 terms, and a run of the new code 16. |

## Cost

On a disk with little room, a backlog is taken only as fast as it is archived, and in more and smaller files. Each new file and each copied chunk asks for the free space.
0.7.0 reads a thinned file as damaged before its checkpoint. That matters only to a node that goes back while such a file is left, and at worst it catches up from its peers.

## Tests

`tests/storage/test_full_log.py` always shows the cause: without thinning, two of its tests fail. It also covers admission, the reserve, and a checkpoint that can't be written. `tests/log/test_follower_without_room.py` covers followers.

Two stuck folders of 0.7.0 were given the new code on disks of the same size, one node after the other. The larger had all 8,000,000 events counted, and over 500 MiB free on each node, 71 s after the first restart.
The smaller was well after 61 s, but I had lost its senders' figures. As copies of crashed folders, both needed `trust-disks`.
With the new code, the case that had stuck the larger drained with right counts. So did one whose third disk was 450 MiB smaller.

## What remains

- Thinning frees only whole blocks of 4 KiB, so it gains nothing on entries of a few events. It needs a file system with holes. Admission and carrying still apply without it.
- A step's size follows its home leader's disk, and not those of its stripes.
- A node whose disk is filled to 0 by something else, with no archived entry in its log, still waits for space.
