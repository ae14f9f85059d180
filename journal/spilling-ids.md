# Spilling ids

## The problem

[Bug 2090](bugs/bug-2090-a-backlog-wedges-memory.md): a fold's memory grew with the ids between two closings, and the step that would have freed it needed as much again.

## The options

Only the last was built. The others were judged by reading.

| Option | Why not |
|---|---|
| Count ids in admission | It only slows the growth. Nothing frees ids before a closing, so a backlog would drain at one memory's worth a minute. A partition that is already stuck stays so. |
| Publish a run after any step that has enough ids | It needs a new level, so a stuck cluster would have to finish its upgrade first. A live fold is up to 2 GiB of log ahead of the archive, so it needs admission too. A lost run or a rebuild still puts all its ids into memory. |
| Map the tables' entries from a file | 5 bytes of each id stay. The loop would wait for page faults, and a bad read would be a signal or a wrong verdict, with no checksum. |
| **Each fold spills by itself** | It needs no agreement, so it works at any level, and whatever has kept the run away. |

**When.** A fixed number of ids would be too low for large nodes, where each further run costs every event a probe, or too high for small ones. A share of the total memory fails where nodes share a machine.
So a fold spills when three times its tables exceed the spare memory. However many folds and processes follow that rule, three times the largest is left.

**Sealing.** My first plan was to join the spills' pages. But a page keeps 110 bits of a key, and the filters need some of the rest. So the slow path's spills also keep their whole entries, sorted into 64 sections.

## Figures

CPU time for each of 8 million ids, in three turns on a crowded machine. The spills had 2 million ids each.

| Fold | Judging, ns | Spilling | Sealing | Memory, bytes |
|---|---|---|---|---|
| 0.7.0 | 89, 111, 90 | | 67, 81, 69 | 26.2 |
| New, with memory to spare | 111, 90, 123 | | 71, 63, 88 | 26.2 |
| A live fold that spills | 85, 79, 93 | 49, 44, 62 | | 3.3 |
| The slow path's | 100, 87, 108 | 202, 154, 204 | 88, 58, 73 | 3.3 |

Three nodes with default settings and the sizing guide's memory, with half of the events in one advertiser. The caps were imitated. In these runs every count was right, and no process was killed for memory. Two further runs [failed for lack of CPU](bugs/bug-2090-a-backlog-wedges-memory.md#what-remains).

| Backlog | Memory, MiB | 0.7.0 | Now |
|---|---|---|---|
| 15 minutes at 50,000 events/s: 45 million | 1,706 | Stuck | Saved in about 105 s. The most memory seen was 1,393 MiB, and the longest wait of a closing 10 s. |
| 2 hours at 6,000 events/s: 43 million | 1,105 | Not run | Saved in about 100 s; 843 MiB; 13 s |
| The first, on three stripes and disks of 4,200 MiB, with the leader killed twice | 1,706 | Not run | Saved in about 140 s; 1,434 MiB; 51 s |

Those figures were sampled every 10 s.

**A folder that 0.7.0 had left stuck** was started again 23 minutes later, with no senders. Without them 0.7.0 crept on: in a minute it archived 330 of 1,378 MiB, and its closings stayed six minutes behind.
The new code was then rolled in, at level 7. All was archived and exact by the first look, 67 s after the first restart. It counted 44,791,784 events, of which 44,787,560 had been acknowledged before the kill.
The folders were copies of crashed ones, so they first needed `trust-disks`.
