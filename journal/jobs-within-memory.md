# Jobs within a node's memory (bugs 1025, 1026, 1027)

**Problem.** A model that wrote none of the code put caps on the nodes' memory, and found three faults of one kind.

| Bug | What happened | Cause |
|---|---|---|
| 1025 | One import stopped a partition for good at 1.25 GiB. The same step was killed 533 times. | A step was bounded only by 96 MiB of log. That is 2 million short rows, which took its worker 930 MiB. |
| 1026 | A replay of 11 s had live events refused for 188 s at 1 GiB. | A shortage refused only senders, while an idle worker kept 750 MiB. |
| 1027 | An unsorted backfill of 60 KB events made compaction fail for ever, in 7 to 11 GiB. | Sorting took 32 archives whatever their decoded size, and a column passed 2 GiB. |

Also, no run of ids was written while memory was short, though runs are what frees it.

## What was built

1. **Every job that grows with its input has bounds in rows and in decoded bytes, and one scale for them** (`workers/scales.py`). The scale starts at the node's
   memory over 4 GiB, at most 1. It halves when a job is killed, and doubles every five minutes.
2. **One order of giving way** (`workers/shedding.py`), in place of `MemoryWatch`: idle workers, background jobs, other jobs, senders.
3. **A replay's comparison reads ranges of campaigns** (`slowpath/comparing.py`). It can't be halved, so it has to be small always.
4. **An import's backlog cuts no credit** (`partition/admission.py`).

## Choices

These come from reasoning. The rejected options were not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Size jobs beforehand, or only halve? | Both | Halving alone: where a control group is killed as a whole, the node dies with its worker and forgets that it should halve. |
| Size by free memory, or by all? | By all | Free memory changes by the second, and so would the archive's files. |
| One scale for a lane, or for each partition? | For each partition | One plugin that crashes would shrink the steps of all. |
| When does a scale grow? | With time | With successes: small jobs would keep bringing back the size that kills the large one. |
| Who halves a replay's task? | The leader plans again | The executor could run two halves, but the first one's blocks would lie unpublished for longer than the collector waits. |
| Who bounds a compaction? | The worker takes the first archives that fit | The planner: a `FileRef` has no decoded size, and old ones never would. A single archive that is too large is sorted a few row groups at a time. |
| Kill a step as early as a replay? | No, only under 64 MiB | Its worker holds the folds of all the node's partitions, and closings would wait while they are rebuilt. |
| When are senders refused? | If memory is short for 5 s even without jobs | At once: a node can't see the jobs of another node in its control group, which needs a moment to shed them. |

What the step worker needs without jobs is measured, not estimated: a job that only trims the heap runs between two steps.

## Figures

Three nodes and one partition, on a shared machine with a load of 25 to 55, and at last 150, on 32 cores. Each is one run. The caps were imitated: nodes saw a control
group's files, and a script killed the largest process of a node that was over its cap. No real control group was used.

| Run | Cap, MiB | Largest node with its workers, MiB | Jobs shed; processes over the cap | Live requests refused |
|---|---|---|---|---|
| 60 million short rows of one advertiser: import, replay with a view, audit | 1,024 | 808 | 2; 0 | 0 of 1,936 |
| The same, spread over three stripes | 1,024 | 715 | 0; 0 | 0 of 1,201 |
| 110 million of 36 advertisers, beside 50,000 live events/s | 1,620, as the guide asks | 1,476 | 1; 0 | 0 of 11,111 |
| 60 million in three partitions, with one cap for all three nodes | 3,072 in all | 972 | 3; 0 | 0 of 1,367 |
| 100,000 unsorted events of 60 KB, spread over three stripes | 1,024 | 686 | 0; 0 | 0 of 1,616 |
| A million of those in one log. **Stopped for lack of time after 800,000,** so its end is unknown. | 1,280 | 719 | 0; 0 | 0 of 7,851 |
| A million campaigns, 10 million events, a view: 0.6.0 | 2,048 | 1,516 | 0; 0 | 0 of 274 |
| The same now. The replay took 22 s, against 27. | 2,048 | 825 | 0; 0 | 0 of 270 |
| A million campaigns in each of 30 minutes, all blocked, with a sum and a view. The replay took 372 s. | 2,048 | 1,812 | 1; 0 | 0 during the replay |

The first and the last run came before the change to credit. The three bugs' own scripts held three times in three; in that of 1027 a node took 1,073 MiB at most.
The report of 31 killed processes in a replay of a million campaigns came without its script, and 0.6.0 lost none in mine.

The comparison by itself, in CPU seconds and peak MiB, with the old and the new code running side by side:

| Campaigns, and blocks on each side | Switch, before | Switch, now | Preview, before | Preview, now |
|---|---|---|---|---|
| 1,000,000, 4 | 11.4; 906 | 11.1; 198 | 14.1; 1,080 | 10.3; 288 |
| The same, with a new sum | 22.1; 1,165 | 25.4; 229 | 42.9; 2,331 | 49.2; 623 |
| 10,000, 200 | 9.0; 442 | 9.4; 442, and 319 with one checksum for each minute's counts | 2.4; 257 | 1.7; 95 |

So a million changed campaigns with a sum cost 15% more time. With fewer than 131,072 keys there is one pass, as before.

From 4 GiB on, replay tasks are planned as before. `python -m benchmarks.steps --minutes 2` wrote the same 32.80 bytes an event before and after.
`python -m benchmarks.history months --events 4e6 --shuffled` ended with the same 35.50 bytes an event in 12 archives. Its replay with four rules ran at 5.4 million
events per CPU-second before and 5.7 after, which is within the noise. Closed-to-exact time was not measured.

## Wrong guesses

- **That a million campaigns would overwhelm the replay's tasks.** At 50,000 events a minute those took 300 MiB. The comparison took 900, and the import's step worker kept 850 while idle.
- **That only memory had live events refused during an import.** With all of the above, an import of 100 advertisers still had 11 and 6 of about 550 refused, for `credit`. Its backlog
  cut everybody's credit, and no advertiser stood out to take the blame. Now only events that came on time count towards that cut, and 0 of 498 were refused.
  The price: the backlog of one advertiser's import now reaches the point where everybody's late events are refused sooner.
- **Dropping a quarter of the comparison's keys at a time,** by parsing each key, was 16 of 58 profiled seconds. It now drops half, by bisection.

## Not kept

**Gateways that blame late events first when credit is short** (`ingest/neighbours.py`). It was built and passed its test. But once an import's backlog cut no credit, no run
had a live event refused without it, also not one of the importing advertiser. It would matter if an import made the leader itself fall behind, so that credit is cut for its waits.

## Limits

[A later test](large-imports-beside-live-events.md) found four bugs in this work.

- A task has at least one minute, and a closing counts whole windows. Both grow with the campaigns and views of a minute, as the live counts do.
- A preview holds about 500 bytes for each campaign that changes.
- Nodes that share a control group each size their jobs by the whole of it.
- An audit's or a replay's job that is killed at the least scale is tried again unchanged, or fails its request.
