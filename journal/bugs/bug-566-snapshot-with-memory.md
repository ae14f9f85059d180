# Bug 566: a machine that returned to a snapshot with its memory was believed

**Status:** the loss is now noticed and mended by [senders' marks](../marks.md). An earlier fix was built, and [undone](#why-it-was-undone).

**Found by** a model that wrote none of the code, from the limit in [a second crash](../second-crash.md).

**Cause.** The process, its disk and the note in memory all go back, and agree. If the leader dies before that replica has caught up,
a record that only those two held is lost, unless the witness has it. A leader that went back beside a dead machine simply led on, and used positions twice.

## The attempt

Nothing on that machine can show the return, but the others' uptimes have gone on. So a log's replicas share a clock (commits `23c1fadd`, `b229552c` and `a6cc4434`). Each runs it by its uptime,
sends its reading along, and takes any later one that it hears. Its offset is noted in memory too, for the next process.

- A replica that hears a reading over 5 s ahead answers a fence as if it had rebooted, until it has caught up with a leader.
- A leader steps down and drops its uncommitted records. So it does if a follower's log, or the witness, is ahead of its own.
- A follower takes no records from a leader whose readings suddenly fall back.

| Option | Verdict |
|---|---|
| The hypervisor's generation id | On paper: Linux doesn't show it to programs, and only some versions announce a change. |
| Compare wall clocks | On paper: one wrong clock would take a replica's voice away. |
| Doubt every process that finds a gap in its own time | On paper: that covers the rest too, but any long stall beside a dead machine would need an operator. |
| Stop believing notes | It brings back bug 375, and leaves the running process believed. |

**Wrong guess.** The first version believed every uptime. The simulator lets one machine's clocks leap by a day, and three of its tests then never recovered.
A replica now sends only the time that it saw pass, and compares what it hears with all that may have passed.

## Results

Three real nodes, with etcd down and one follower cut off. An event was saved, and the leader was killed. The other follower got its old folder and notes back, and
restarted in a time namespace with its old uptime. No hypervisor was used. Release 0.5.0 lost the event in three runs of three. Now the partition waited for the leader, and kept it in all three.
Without the old uptime, both lost it.

## Cost

A virtual machine that is frozen for over 5 s with its clock looks the same. If it led beside a dead machine, or its leader dies meanwhile, the partition
waits for that machine or for `trust-disks`. Four messages have 9 more bytes. The CPU was not measured.

## What it left

- If the hypervisor moves the uptime on, every machine sees what it would after a stopped process. So it does if less than 5 s are lost.
- Another replica must have watched the time pass. One that was stopped, restarted or put back meanwhile accuses nobody, and then only the witness is left.
- Two machines that return together can commit for a moment before they hear from the third.

## Why it was undone

A model that tested it stopped a partition in two ways, each beside one dead machine. Release 0.5.0 saves through both.

- A node that was rebooted and then paused for 8 s took a stale reading for its first. The next looked like lost time, and the partition waited for `trust-disks`.
- Over a link of 2 Mbit/s, a batch that took 5 s longer than the one before looked like a leader that had gone back. Nothing was saved in 75 s.

A delayed message and a sender that has lost time look alike, so I expected more such cases. They need only faults that the guarantees cover.
The bug needs a step that the manual forbids, and a second failure at that moment. The fix also missed it whenever the hypervisor moves the uptime on.

**Test.** `test_a_machine_that_went_back_with_its_memory_is_noticed` in `tests/timeline/test_marks.py`.
