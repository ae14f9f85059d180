# Bug 544: a stuck stripe kept the shared log, until sound partitions refused everything

**Found by** a model that wrote none of the code. Two machines of an idle partition's stripe were killed, and another partition took 20 MiB/s. In 3 runs of 4, the disks filled and it refused every event.

**Cause.** A log file went only when no partition needed any entry in it. The stuck partition's other logs could not archive, and went on writing ticks. So every file had one.

**Fix.** `storage/wal/carrying.py` writes an old file's last entries again at the log's end, if they are at most a quarter of it. A log turns to the copies once they are durable, and a later batch's manifest drops the file.

- A copy has its original's run and position, so a cut cancels both.
- Recovery took a frame's place as proof of where its log then ended. A copy has a mark, and proves no such thing. Earlier releases ignore the mark, so nothing is carried below level 6.
- A worker's `Located` keeps its files for up to 120 s, unless the disk is full. After that its job fails, and the replica rereads its log and joins again.

**The other option** was to stop a stuck partition's ticks. Its sound logs also save events and control records, and one in each file does the same harm. It was not built.

**Wrong guess.** At first recovery left copies out when it worked out how long a damaged log had been. That was too short in 14 of 400 random histories.

**Cost.** A stuck partition's entries may be written again every 150 s, and more often on a crowded disk. That adds at most a quarter of the bytes that it frees.
A damaged log's remnant still keeps its files, but doesn't grow. Until `finish-upgrade`, the bug remains.

**Tests.** `tests/storage/test_carrying.py`, which also runs the random power cuts and damage of `test_recovery.py` among copies.

**On real nodes.** The first case held in 3 runs of 3, with logs of at most 737 MiB on disks of 1,100. In a fourth, the stuck partition saved 567 events too, and all nodes were killed at the end: each event was counted once.
The history check passed once with `--spread` (seed 544), on a copy that carried every entry after a few seconds.
