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
| Adaptive, second design | 350 ms | 1.23× | 956,000 | 75 s |
| Adaptive, third design | 330 ms | 1.16× | 206,000 in the first 50 s | Not measured under load |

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

## A billion events: the blast that the budget missed

On ten 4-core machines under the full load, a replay at 18 to 26 million events a second took freshness p99 from about
0.3 s to 3.4 and 4.0 s. Disks were not the limit there. Reading the code gave three gaps, which I closed together, so I
don't know which mattered most:

- **Each node watched only itself.** A request waits for its slowest partition, and other nodes' replays can slow that one
  by sharing its machine and sending it blocks. Gateways now put their slowest answer in every message to every leader.
- **Cached reads were free.** A worker that reads no disk was never stopped, and idle priority doesn't keep it off a
  sibling thread. CPU time is now charged.
- **The rate outlived its load.** It stayed wherever the last replay had left it. It now starts low after five idle seconds.

That gave 411 ms against 262 ms with no replay, at 9.9 million events a second. It is 1.57 times, and the target is 1.5. I
also tried an aim of 1.1 times the usual delay once that passes 150 ms. In the model of a noisy disk it cut the replay from
32 to 2 MiB/s and failed the test against starvation, so I took it out before measuring it to the end on a cluster.

**The price is a slow start.** The usual delay must be learned at the floor rate first. On one machine, three runs of the
standard load replayed 0.4, 1.9 and 8.7 million events a second, where the second design gave 8.3 to 11.3 at the same
freshness. The two slow ones also spent part of their minute waiting for a cutover. Learning the usual delay faster is the
next thing to try. History-only nodes hear from no gateway, and still watch only themselves.

## The fourth design: rests that all nodes share

**The slow start was not the price that I had taken it for.** A worker that reads a large row group leaves the bucket in debt.
When the rate changed, the debt was scaled with it, so that a cut would not lengthen the wait. But it was scaled up too, so
growth never shortened it. Without that, a replay of 60 million events under the standard load went from 1.0 to 4.9 million
events a second to 20.5.

The other fault was real: a node can't learn the usual delay while other nodes replay. So while any delay is seen, every
node rests in the same 0.75 s of each 4.25 s of the wall clock, and what remains then is the usual delay. It needs no
messages. A wrong clock only makes that node's sample too high.

In the model of `tests/node/test_budget.py`, the share of the spare disk that a replay gets in its first 10 s, and later:

| Live delay | Third design | Fourth |
|---|---|---|
| Steady, two models | 0.79, 0.96; 0.14, 0.95 | 0.57, 0.68; 0.45, 0.70 |
| Noisy, three models | 0.03, 0.52; 0.01, 0.10; 0.02, 0.33 | 0.03, 0.74; 0.01, 0.71; 0.01, 0.68 |

It gives up a quarter of the best case, and no longer starves on a noisy disk, where p99 is about 1.5 times the usual.
Two variants failed in the model:

- **Sampling whenever a node's own rate is at its floor.** Each node took the others' blast for the usual, and the aims
  ratcheted up together, to a p99 of 0.55 s.
- **Only cutting the rate after a bad round**, without stopping for the rest of it: 1.8 times the usual p99.

Leaders now also send their delay to the nodes that run tasks for them, so history-only nodes no longer watch only
themselves.

## Compaction's own blast

Acknowledgements paused for 300 to 380 ms when a large merge ended. One sync of a 500 MB file held up the log's sync for
165 ms; synced every 8 MB as it grew, for 3 to 4 ms. Deleting such a file costs 30 to 45 ms. A thread in the worker now starts
write-back as the file grows, and the result's copies are paced. The longest pause fell to 164 to 174 ms. Pacing those copies
opened [a hole](bugs.md#found-by-the-independent-check-of-those-fixes).

## A billion events on one machine

Six nodes, 1.02 billion events over 90 days, and the standard load for 150 s, first without a replay and then with. To fit,
the data lay on XFS in a loop device, with identical copies sharing their extents. Every count was right.

| | Freshness p99 | Worst 10 s | Last hour p99 | Nodes' cores | Replay |
|---|---|---|---|---|---|
| No replay | 176 ms | 179 ms | 29 ms | 1.95 | |
| Replays | 192 ms | 208 ms | 50 ms | 3.34 | 35.8 million events/s, 14.6 million per CPU-second |

The nodes' extra 1.4 cores came with the copying of the replays' blocks, and with a compaction of all 90 days after the switch; I
did not divide them further. They count against the cluster, which saved 95,000 events per CPU-second instead of 156,000.
`checks/duckdb_recount.py` then compared all 1.73 billion windows with DuckDB's recount of 1.15 billion events, in 19 minutes.
None differed.

An earlier pair gave 275 and 1,162 ms, with the replay at 16.0 million per CPU-second. Its disk filled: see
[bugs](bugs.md#found-at-size).

## Slow disks, with the fourth design

Three 2-core machines with one node each, 50,000 events/s, and 60 to 80 million events of history. Disks had 100 MiB/s, and the
network 400 Mbit/s. Freshness p99, and the replay's million events a second:

| Disk operations a second | No replay | Off | Fixed, 8 MiB/s | Adaptive |
|---|---|---|---|---|
| 400 | 247 ms | 333 ms; 3.0 | | 284 ms; 3.3 |
| 250 | 310 ms | 340 ms; 3.2 | 307 ms; 0.55 | 326 ms; 2.4 |

**There was hardly a blast to remove**, which I had not expected. A machine had only one worker here, so the disk's queue
was never deep. The unpaced run at 400 also spent a quarter of its time waiting for its cutover.

With two nodes on each of three 4-core machines, as in the first measurements, and 400 operations a second, it came back:

| Pacing | Freshness p99 | Against no replay | Replay, events/s |
|---|---|---|---|
| No replay | 281 ms | | |
| Off | 644 ms | 2.3× | 3,100,000 |
| Fixed, 4 MiB/s a node | 275 ms | 1.0× | 390,000 |
| Adaptive, fourth design: **kept** | 320 ms | 1.14× | 1,910,000 |

The third design had the same freshness there, at 206,000 events a second.
