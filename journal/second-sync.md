# The second sync

## The problem

After a power cut, a last batch that was acknowledged and then zeroed looked like one that was never written. A disk that lost it still vouched for the log.
With the other copy zeroed too (bug 8), or on an empty disk (bug 1000), a saved event vanished, and status was healthy. A model that wrote none of the code found both.

[Two earlier fixes](bugs/bug-008-damage-taken-for-a-torn-write.md) guessed from the bad bytes, and zeros passed both guesses. Only a record that becomes durable *after* the batch, and before its
acknowledgement, can tell the two cases apart. A record in the same sync can't: a power cut may keep it and lose the batch, so a plain power cut would then need an operator.
One more trip to the disk is therefore the floor.

## What was built

`log/synced` is opened with `O_DSYNC`. The write that each commit already made now also syncs, so there is no further system call. `log/torn` and `is_garbled` are gone. Three more things were needed:

- **A missing or bad mark is damage.** Otherwise a disk that zeroed both of its last writes would pass again. So a new log syncs an empty mark before it makes its first file.
- **A whole batch past the mark counts as synced only after the next commit.** A power cut between the two syncs leaves one. The restarted replica used to acknowledge it at once.
- **The mark has version 2.** Release 0.6.0 ignores that byte, and reads it as before. A mark of version 1 promises less, so a log that is recovered by one keeps the old doubt (`torn`), now also if its tail is zeros.

**One slot, and not two.** The plan had two slots in different sectors, in case a power cut tears one. But 0.6.0 takes a file of over 32 bytes for unreadable, and never shortens it. A node that went back would have had no mark, for good.
And appending already rewrites the log's last sector, with acknowledged bytes in it, so the log relies on whole sectors anyway. If one does tear, that node catches up from its peers. With alternating slots, a zeroed newer one would lose the batch in silence.

## The options

`experiments/second_sync/ways.py` builds each into the real `Wal`, at commit 65c98610. Entries of 100 KB arrive at random, 30 a second. The figures are medians of three turns.

| Way | Wait, ms | CPU for a commit, µs (range) | Sleeps | With syncs of 2 ms | 10 ms | 20 ms | 20 ms, one at a time |
|---|---|---|---|---|---|---|---|
| No second sync, as in 0.6.0 | 1.02 | 742 (684–787) | 6.7 | 2.7 | 11.0 | 22.7 | 22.8 |
| Write, then `fdatasync` | 1.41 | 861 (772–917) | 9.6 | 5.0 | 23.1 | 55.3 | 55.7 |
| **One write with `O_DSYNC`** | 1.41 | 882 (818–952) | 9.2 | 5.1 | 23.2 | 56.5 | 56.4 |
| Two slots, `O_DIRECT` and `O_DSYNC` | 1.53 | 902 (801–923) | 8.9 | 5.4 | 24.2 | 57.0 | 58.4 |
| The batch with `RWF_DSYNC` too | 1.39 | 862 (760–869) | 9.2 | 5.5 | 24.4 | 55.2 | 55.8 |
| A second thread, beside the next batch | 1.16 | 809 (781–1070) | 11.6 | 5.6 | 22.1 | 43.7 | 76.0 |
| The mark in the log's file, synced with the next batch | 1.19 | 856 (727–1019) | 13.4 | 5.0 | 22.5 | 50.1 | 49.8 |

The first three columns are from a virtual disk (AMD EPYC, 32 cores), where the ways' ranges of waits all overlap. The other four are waits in ms, from a busy machine, in memory with a sleep for each sync.

- **No way avoids the second wait.** Overlapping only shortens the queue, and there is one only if two syncs take about as long as the time between commits. Up to 10 ms, which is the sizing guide's limit, it gains 1 ms at most.
  At 300 entries a second and 2 ms, the second thread gave 5.4 ms for 6.7. Gateways' turns keep a busy node near 23 commits a second.
- **The second thread** costs two to six more sleeps for each commit, and is the worst of all under a limit of operations.
- **Sharing the next batch's sync** needs a new format, and puts the mark into the file whose loss it should expose.
- **`O_DIRECT`** gained nothing here, and needs a longer file.
- **`RWF_DSYNC` for the batch** saves one call. But a failed write, which may be retried, would look like a failed sync, which must not be.

Requests that reach the device for each commit, counted on a loop device:

| ext4 | Before | After |
|---|---|---|
| With a journal | 1 write, 2 flushes | 2 writes, 3 flushes |
| Without one | 2 writes, 1 flush | 4 writes, 2 flushes |

The second write without a journal is presumably the inode, whose time has changed. A device with forced unit access may need no flush; none was at hand.

## What it costs

**Each commit:** no further system call, three more sleeps of the writer's thread, and 140 µs of its CPU. That is from two clusters of six nodes side by side, at 100,000 events/s: 479 to 608 µs before, and 606 to 771 µs after.
At 23 commits a second on each node, it makes 0.02 cores in all.

**The standard load,** with its replay, 40 s measured. Both versions ran at the same time on 16 cores each of an idle machine, and swapped cores after each of six runs. Every count was right.

| Mean (range) | Before | After |
|---|---|---|
| Saved events per CPU-second | 115,700 (114,100–117,500) | 115,100 (111,900–116,600) |
| Acknowledgement p50, ms | 53.2 (52.3–53.9) | 54.7 (53.4–55.6) |
| Acknowledgement p99, ms | 94 (87–97) | 100 (95–105) |
| Freshness p99, ms | 204 (200–208) | 208 (202–212) |

The 0.5% of CPU is within the noise, and fits the count above. The 1.5 ms is small but real: it showed in all six pairs.

**Slow disks.** `experiments/second_sync/slow_disk.c` delayed every sync of the whole cluster. The versions ran in turn, three times, each as three clusters at once. The host withheld much CPU in the first round.

| Acknowledgement p50, ms | Before | After |
|---|---|---|
| No delay | 59.6, 57.3, 53.9 | 89.8, 59.6, 56.1 |
| 2 ms more | 170, 65.2, 59.0 | 121, 69.9, 68.6 |
| 10 ms more | 298, 81.3, 74.3 | 174, 100, 98.3 |

So a slow disk does cost: about twice its time for a sync, where the experiment alone showed once. I did not trace why. Commits that queue behind each other are the likely cause, and overlapping was not tried on a whole cluster.

## Wrong guesses

- **"Running in turn is enough."** Those runs gave 105,000, 112,100 and 114,400 events per CPU-second before, and 99,500, 108,200 and 108,900 after, or 4 to 5% less each time. That was six times what the writer's thread could explain.
  Side by side, the difference fell to 0.5%. I don't know what the rest was. The host's waits differed a hundredfold between those runs, and three clusters shared one disk.
- **"The benchmark's slow disk will show the cost."** It delayed only `fsync` and `fdatasync`, so a write with `O_DSYNC` would have been free. It now charges three operations for one.
- **"Disks that forget their last write would forget the mark first,"** said the earlier entry. One that zeroes the mark is now damaged. Only one that puts back both the old mark and the old log passes, and that is [a disk that goes back](bugs/bug-012-disks-go-back-unwitnessed.md).

## Tests

`tests/storage/test_last_batch.py` has a disk that keeps only what was synced. It harms the last batch in eight ways, both after the acknowledgement and between the two syncs, and repeats both bugs on real nodes.
The simulator's disks have a mark (`tests/simulator/test_last_batch.py`), and `tests/upgrade/test_log_mark.py` goes back and forth with the real 0.6.0.
