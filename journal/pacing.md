# Pacing a replay

## The problem

A replay reads as fast as the disk allows, and live commits wait behind it. Freshness can then fall from
1 s to 20 s. I wanted to see that happen before claiming to prevent it.

## How work is held back

| Option | Verdict |
|---|---|
| Each job calls the budget between reads | Every new job must remember to, and Arrow reads a row group in one call. Not built. |
| cgroup `io.max` | Needs root and a delegated cgroup. Not built. |
| `ionice` and `SCHED_IDLE` alone | Kept, but not enough: it is the row "off" below. A cloud disk's limit knows no priorities. |
| The node reads the worker's I/O counters every 20 ms, and sends SIGSTOP and SIGCONT | Chosen. It counts what really reaches the disk, and pausing comes free. |

## Measurements

Three 4-core machines with two nodes each, real etcd, and a fourth machine for
`kestrel bench --url … --scale 0.125 --advertisers 1000 --duration 50s`: 50,000 events/s live, and about 70 million
events of history over 90 days. `KESTREL_PACING` chose the mode. Each row is one run, and every count was right.

With 400 disk operations a second, 100 MiB/s of disk and 400 Mbit/s on each machine:

| Pacing | Freshness p99 | Against no replay | Replay, events/s | One replay would take |
|---|---|---|---|---|
| No replay | 284 ms | | | |
| Off | 1,822 ms | 6.4× | 3,920,000 | 18 s |
| Fixed, 4 MiB/s a node | 361 ms | 1.27× | 408,000 | 175 s |
| Adaptive, first design | 301 ms | 1.06× | 0 | For ever |
| Adaptive, second design: **kept** | 350 ms | 1.23× | 956,000 | 75 s |

A fixed rate works only if someone has tuned it to this disk and this load, and it stays slow at night.

## What failed

**My first attempt showed no blast at all.** It capped the disks at 40 MiB/s and 2,500 operations, and gave 210 ms with
no replay, 301 ms with pacing off, and 242 ms with the first adaptive design. That cap is separate for reads and writes,
so the replay's reads never competed with the log's syncs. Only a cap on operations is shared.

**At 200 Mbit/s the live load alone did not fit**: a third was refused, with no replay running.

**The first adaptive design starved the replay completely on the slow disk,** and passed its unit tests, whose model
had a quiet 5 ms disk. It cut the rate whenever the delay passed 60 ms or twice "the usual", and learned the usual only
while nothing was being spent. But the slow path's copies were charged to the same bucket, so something was always being
spent, the usual stayed zero, and the rate sat at its floor, below what those copies alone used. The freshness looked
excellent. Only the replay's rate beside it gave it away.

The second design doesn't charge essential work, judges each quarter second by its worst delay, learns the usual delay
also while the rate is at its floor, and moves the rate in proportion to the error. A test with a noisy, slow disk now
requires progress.

**The overloaded run filled the disks, and killed the etcd that shared them.** I did not catch the files in the act;
they had been collected when I looked. Two things could do it: a job whose copies failed left its output for ten minutes
and wrote more at each retry, and compaction never looked at free space. Failed output is now deleted at once, and
compaction and replay wait for room.

A later review found, in a model, that one long stall before a replay passed for "the usual" and widened the aim for
minutes, and that forgiving debt let a fixed rate be exceeded tenfold. Both were fixed after the runs above.
