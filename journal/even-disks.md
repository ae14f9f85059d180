# Even disks

**Problem.** After [17 minutes at 2 million events/s](spreading-by-default.md#twenty-minutes-at-2-million), three disks were full while others were empty. An archive stayed with its log's replicas for at least a day,
and for ever if there were no history nodes and no bucket.

## Options

| Option | Verdict |
|---|---|
| Move the logs | Rejected. It costs handovers and new folds, and all archives followed their log. |
| Send a merged archive straight to emptier machines | Not built. It would save one transfer for each moved copy. But drains know only logs and published files, so unpublished copies elsewhere would be unsafe. |
| Each partition picks the emptiest disk | Rejected on paper. A moved copy is deleted over a minute later, so all would go on moving from the same disk, and to the same one. |
| **Partitions offer files, and the coordinator chooses** | Chosen. It counts each move as made for 150 s. |

A disk is crowded once it is fuller than the mean by 15% of the mean's used space, or of its free space if that is less. So even disks cost nothing. Any node that holds logs or history can take a copy.

- **Only archives that compaction has finished move,** the oldest first. Those of open windows move only from a stripe, and only once the disk is a quarter full, since a closing must then read them from other nodes.
- **Full archives no longer follow their log.** A new replica does not copy the day's history.
- **Workers read archives over 128 MiB in parts.** Otherwise one late click would fetch a gigabyte back.
- **Moves yield to live work until the disk is half full.** A machine near its limit seldom has any background budget, and a full disk refuses events.
- **A move is an ordinary `Placed` record.** The giver stays a holder until all three targets have verified their copies.

## What it gains

The fullest disk against the mean, in the model of `tests/storage/test_even_disks.py`. It has 24 machines of 64 GB, and 2 million events/s, half of them on one trio. It runs the real `Leveller`, and assumes that compaction and moves keep up.

| After | Without moves | With |
|---|---|---|
| 10 minutes | 4.0 | 2.8 |
| 20 minutes | 4.0 | 1.7 |
| 60 minutes | 4.0 | 1.3 |

What can't move is 12 GB of ids and about five minutes of archives. **So the target of 2 is met only after a quarter of an hour or so, and only in this model.** Smaller disks need the stripes on more machines.

## On real nodes

Ordinary history checks never write a full archive. So these ran on five nodes with a patched copy: full archives of 6,000 or 9,000 events, small steps, copies delayed by up to 2 s, and two disks that claimed to be half full.
The load was 60 to 90 on 16 cores.

| Seed | Steps' events | Faults | Moves; steps begun early | Result |
|---|---|---|---|---|
| 1521 | 600 | 13 kills, pauses, emptied disks and flipped bits | 342; 1,276 | **Failed** `completion` and `substance`. With those delays the largest partition archived a steady 1,200 events/s, fewer than it got. |
| 1521 | 1,500 | The same kinds | Not counted | Passed |
| 1522, `--spread` | 500 | A pause and a kill amid resizes, and an emptied disk | 722; 761 | Passed. Recoveries took 43 to 91 s ([bug 1571](bugs/bug-1570-steps-and-moves-checked.md)). |

After the first run the two crowded nodes held 14 and 16 MiB of files, and the others 30 to 53.

## What is left

- If compaction falls behind, its inputs don't move.
- Moves make more trios of machines that share a file, as history nodes do. Three machines that are lost for good at once are then likelier to take some archive, but take less.
- The archives of a machine that is drained or lost go to their logs' replicas first, and only then to emptier disks.

## Small files (bug 902)

A refill is bound by one sync for each file. Four threads wrote 800 files of 37 kB on a shared ext4 disk, at a load of about 80:

| Files a second, three times | |
|---|---|
| A sync for each | 1,289; 1,039; 787 |
| All writes started first | 1,317; 752; 477 |
| Syncs from 32 threads | 1,105; 1,526; 893 |
| One `syncfs` for each 40 | 1,079; 2,231; 1,795 |

None was kept. The best is still under 80 MiB/s, and it waits for every other writer on the disk. The cure is fewer files.
