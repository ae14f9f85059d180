# Closings that don't show

**Problem.** At each closing, freshness jumped and a log's sync took up to 0.8 s. [Nobody knew which bytes those were](lost-time.md#where-the-bad-seconds-go).

**Result.** They are the runs of ids, and the discards of deleted log files. Both are now spread out, and so are steps. A closing's bump in freshness is a third to a half smaller, **but it still shows when the cores are nearly full.**
Steps did not get cheaper.

All runs on three cores are `python -m benchmarks.disks -- python -m benchmarks.capacity RATE --tls`, on a Xeon whose disk and host other work shared. Its speed moved by a fifth within a run.
**Each point ran once,** and every count was right.

## Where a closing's time and bytes went

Three nodes at 220,000 events/s, before any change. Seconds are counted from the closing of a full minute.

| | Between steps | -1 | 0 | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|---|---|
| Written, MB | 36 | 98 | 138 | 149 | 220 | 345 | 121 |
| Of which archives; runs | 0; 0 | 62; 0 | 94; 0 | 30; 88 | 4; 174 | 0; 303 | 0; 87 |
| Read from the disk, MB | 10 | 0 | 20 | 34 | 140 | 283 | 113 |
| Nodes; steps, % of a core | 160; 0 | 143; 109 | 189; 52 | 164; 87 | 192; 46 | 239; 10 | 168; 0 |
| Freshness p99, ms | 230 | 861 | 869 | 951 | 779 | 719 | 677 |

| Bytes for each event, on all three replicas | Written | The least for today's formats | When |
|---|---|---|---|
| The log | 163 | 163 | Evenly |
| Archives and indexes | 105 | 105 | All partitions together, every 10 s, and 1.5 s before a closing |
| Runs of ids | 49 | 49 | **A whole minute's, within 3 s** |
| Blocks | Under 1 | | At the closing |
| Discarded | 163 | 0, if log files were reused | 64 MiB at a time, 5 s after steps |

- **A closing rewrites nothing,** so there was nothing to save, only to spread. At 1.4 million events/s the runs are 4.1 GB. That is the jump from 400 to 1,300 MB/s.
- **The leader dropped each new run from the page cache,** so both followers had it read from the disk again.
- **Deleting stalls syncs** on a file system with `discard`. Small commits took 2 to 8 ms in most seconds, and 20 to 98 ms in most of those with a deletion.
- **On three cores the disk is not the limit.** Steps took cores from the loops, whose strain then slowed streams to one message in 0.6 s, for some seconds.

## What a sync waits for

`experiments/sync_beside_bulk.py`: twelve processes write or delete 96 MiB each, beside a log. Other work had just begun on that disk, and made the first rows worse. Alone, a commit takes about 1 ms.

| Way | MiB/s | A commit, ms: median; longest |
|---|---|---|
| Write-out started every 4 MiB, as steps did | 1,774 | 291; 334 |
| Each MiB awaited | 742 | 15; 255 |
| Direct, and synced every 8 MiB, as copies are | 648 | 133; 169 |
| The same, and a lock lets one process write at a time | 1,265 | 3; 8 |
| Direct, at 25 MiB/s each | 258 | 1; 10 |
| Deleted at once, three times | | 90 to 320; 158 to 320 |
| Shortened by 4 MiB at a time, four times | About 800 | 1, 1, 1, 27; 7, 16, 23, 302 |

**The lock was the best, and was not built.** Its holder may be stopped by the pacer, starved at idle priority, or on a frozen node, and would then hold up every other node of that disk. Pacing gives as much with nothing shared.

## The changes

| Change | Why |
|---|---|
| 1. A new file's next MiB goes to the disk once it has taken the last | The table above |
| 2. A large file loses its name at once, and its space in slices | The same. A lease shows that nobody else has it open. |
| 3. Each busy partition seals, and takes its first step after a closing, at a moment of its own | [The earlier patch](taking-turns-after-a-closing.md). Later steps keep their distance. |
| 4. A step is due halfway to the closing, from a quarter of a full one on | All partitions used to take a long step 1.5 s before it. It costs about two steps a minute, 1 to 4% of steps' CPU, and 0.2% of the archive's size. |
| 5. Followers fetch a run over 5 s, from the leader's page cache | |
| 6. A closing's step stays at idle priority while it gets 15% of a core, for up to 2 s | It used to compete from the start. |
| 7. While syncs take 10 ms or more, that fetch takes 36 s. The leader's own copy reaches its disk over 25 s. | Twelve nodes on one disk still stalled; see below. |
| 8. A replica splices a merged archive from its own copies of the inputs | It pulls only the footer, which saves 66 of about 170 bytes of files between nodes for each event. Counted in a test, and not timed. |
| 9. Archives that average 131,072 records are merged only once | Shorter steps, and stripes', would have been merged twice. |
| 10. A former leader's worker keeps its fold for 45 s | See below. |

| Offered | Changes | Freshness p99, ms | Worst second at the first closing; the second | Acknowledgement p99, ms | Closed to exact p50; p99, s | µs an event | Memory at the end, MiB |
|---|---|---|---|---|---|---|---|
| 220,000 | None | 670 | 905; 951 | 289 | 2.0; 3.0 | 10.6 | 3,713 |
| | 1 to 5 | 423 | 657; 712 | 157 | 1.4; 2.1 | 11.2 | 3,147 |
| | 1 to 6 | 330 | 691; 270 | 156 | 1.0; 2.0 | 10.7 | |
| 300,000 | None | 835 | 923; 1,284 | 472 | 3.3; 4.9 | 8.9 | 4,303 |
| | 1 to 6 | 554 | 811; 690 | 223 | 1.8; 2.4 | 8.8 | 4,153 |
| | All ten, and others' changes | 533 | 543; 726 | 208 | 1.7; 2.4 | 8.9 | 4,076 |
| | Those, and audits on spare cores | 896 | 980; 1,507 | 468 | 3.5; 4.6 | 8.9 | 4,285 |
| 450,000 | 1 to 6 | 803 | 1,209 in all | 533 | 3.0; 4.3 | 6.3 | 5,254 |

- Changes 1 to 5 were not timed apart in a cluster. The host was faster during the closing with 270 ms, and in the last row, which has no control.
- **The 726 ms came 6 s after the closing,** when spot checks seem to have taken a core. `experiments/audits_on_spare_cores.patch` runs audits and merges at idle priority. Its one run was worse in nearly every second, also without any audit, while other work wrote 200 MB/s to the disk.
  So it showed no gain, and does not ship. That run is also **no better than the one without any change.**
- Nothing was run far past capacity, and the standard load was not run.
- One more run of 1 to 5 had a thread in each node that sampled stacks. It fell up to 3.7 s behind for some seconds, 22 s after a closing, and had a p99 of 2.2 s. I did not find why.

### Twelve nodes on one disk

With changes 1 to 5, the noisy load still went from 1.2 to 6 s at a closing, and stayed at 0.6 s in memory. From 5 to 12 s after it, the disk took 600 to 750 MB/s in place of 400, and the median node's longest commit was 160 to 390 ms.
The stall began only after about 3 GB, and the disk then gave 500 to 580 MB/s, as if it had a quota. Slices can't help with that.
Change 7 should add about 130 MB/s for half a minute instead. [Lost time](lost-time.md) has the runs of that load. It has two prices:

- **Memory.** A follower keeps the last minute's table until it has the run: up to 47 bytes for each id of a minute, in place of 30. So it slows down only while syncs are slow.
- **A leader that dies within those seconds takes the run with it.** Its heir then reads one more minute of ids from the archive. An heir that takes over from a living leader fetches the rest at once.

| Not built | Why |
|---|---|
| Generations that end at another second in each partition | It would need no more memory. But all folds must agree on the boundary, so it changes what a record means. |
| A run for each step | Every id would be looked for in nine times as many filters. |
| Followers write their own runs | The same bytes on disk, and a sort in place of a copy |

### Handovers around a closing

On 24 machines, one run's windows took 39 s to become exact. One partition's home and stripes had changed leader eleven times in 36 s, half of them hand-backs. Each change dropped the slow path's fold, and the next leader read up to a minute of the archive while all stripes waited.
That is an inference from the logs. A leader that returns now reads only the ids that it has missed.

At 67,000 events/s, its first step took 0.57 CPU-seconds in place of 1.08. A home then counts that minute from the archive, which made its closing 0.67 in place of 0.43. A stripe has no such cost. **A stand-in still builds a whole fold,** at about 0.2 µs for each event since the last run.

With it, over 225 simulated seeds passed, plain, spread and with disks that go back. In them a fold caught up 106 times.

## Cheaper steps: missed

`benchmarks.steps`, line by line, in ns an event on that Xeon. The floor is about 350.

| Arrow's writer | Unpacking the log | Packing | Ids | Counting | Ordering rows | Reading back | Sealing ids | Late events | Filters, write-out, checksum and the rest | All |
|---|---|---|---|---|---|---|---|---|---|---|
| 242 | 125 | 136 | 103 | 60 | 139 | 110 | 70 | 64 | 140 | 1,189 |

- Arrow's dearest column is `user`, at 50 ns, and no other has over 21. Smaller batches and no statistics gained nothing worth having.
- Huge pages for the worker's heap gained 2% in three pairs. I found about 25 ns more in five places. Neither was kept.
- Halving it needs a Parquet writer of Kestrel's own, in C, and giving up the second fold or the read-back. Steps are an eighth of an event's cost.

## What stands in the way

1. **The closing step's own CPU.** All partitions must archive their last two seconds at the same moment: about 1.2 CPU-seconds at 220,000, with 0.8 cores to spare. At idle priority it still shares caches, and the loops' strain rose to its top in the first closing of a traced run.
   Only a closing that needs no step would end that, by publishing exact counts before their events are archived.
2. **Copies pass through the nodes' loops:** 103 bytes for each event, and 6 to 8 points of a busy leader's loop before change 8. A thread would have to share each TLS session with the loop.
   The sound way is a process that is handed the connection, as readers are. It was not built.
3. **The first closing of a new cluster is worse than the second,** although it is the lighter one. I did not find why.

## An outside check

A model that wrote none of this tried to break it, and **found no wrong count.** Reading the code gave two bugs of the slow copies, which cost time and memory:
[1730](bugs/bug-1730-spread-copy-holds-the-window.md) and [1731](bugs/bug-1731-old-runs-hold-up-the-newest.md).

| Kept folds | Folds that caught up | Result |
|---|---|---|
| 144 simulated seeds, in which leaders also changed places every few seconds: with amendments, epochs, resizes, lost files and disks that go back | 910 | All passed. A kept fold's ids equalled a new fold's in 1,765 comparisons, and its counts in 219. |
| 200 seeds of `tests/slowpath/test_changing_places.py`, with seals, new rules and merges | 1,639 | All passed. |

The simulator's own checks missed a planted bug that keeps a fold's outdated counts, in both seeds that were tried: a run has only about two closings. The new test finds it in two seeds of three.

`checks.history` ran at load averages of 50 to 100. A *small* build had thresholds so low that nearly every run was published unsynced and copied slowly, files were deleted in slices, and merges were spliced. Its steps took 6,000 events.

| Build and load | Faults | Result |
|---|---|---|
| Unchanged, 21,000 events/s in one partition, so that runs were large | Kills of all, pauses, slow nodes, hung workers | Passed. Hung workers were cured in 71 s. |
| Small | Five power cuts of all, 6 to 16 s after a closing | Ten runs were found damaged, and no answer was wrong. **It failed,** since six of eight last reads waited for breakdowns ([bug 1672](bugs/bug-1672-waited-for-reads-starve.md)). |
| Small | Power cuts, cuts, slow nodes, hung workers | No answer was wrong. **It failed** in the same way, and a window was not exact 90 s after the workers hung. They were replaced after 63 s, but the backlog then needed about 15 of those small steps. |
| Small, spread | Resizes, slow nodes, kills, damaged and lost archives | Stopped during its last reads, without a verdict |
| Small, with both fixes, and background work at ordinary priority | The five power cuts; and the resizes with their faults | Both passed. |

The small builds published 77 runs unsynced, spliced 28 copies and shortened 539 files. **Only two folds caught up in them,** so that rests on the simulator and the test.
No power cut met a run of full size here, and neither a rolling upgrade nor load far past capacity was tried.

## Wrong guesses

- That slices and 5 s would cure the shared disk. They shorten a queue, but the disk had no bandwidth left.
- That dirty pages were to blame. Kestrel left few, and those of the machine hardly moved at a closing.
