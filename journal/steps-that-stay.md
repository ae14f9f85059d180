# Steps that stay on their node

**Problem.** On 24 machines, a spread partition's archiving [fell behind while its workers idled](where-the-time-goes.md#what-stands-in-the-way). Events were then refused, so past its capacity the cluster saved less than at it.

## Where a step's time goes

[A patch](../experiments/trace_of_steps.patch) logs each phase of each part. The machines had four virtual cores of EPYC family 25, and half of the events were one advertiser's, on eight or nine stripes.
These are the stripes' parts in one run at 3 million events/s. A part had about 220,000 events, which arrive in 1.2 s.

| Phase | Times | Typical, s | Longest, s |
|---|---|---|---|
| Folding the log | 925 | 0.12 | 0.5 |
| Writing the files | 807 | 0.15 | 0.5 |
| Copying them | 835 | 0.30 | 2.1 |
| The home fetches amended blocks | 480 | 0.04 | 1.2 |
| The home confirms and publishes | 97 | 0.07 | 0.5 |
| A closing's counts; its runs of ids | 3; 5 | 1.3; 0.5 | 1.6; 2.0 |
| **A new fold,** with the stripes' nine first ones | 28 | **2.2** | 3.7 |
| **A part, from the home's request to the answer** | 805 | 0.38 | **15.6** |

While no leader changed, steps archived faster than events came. Workers waited for a core for a fifth of their time. So idle priority, pacing and disks were not the cause.

**One handover of one stripe stopped the whole partition's steps for 4 to 15 s,** and two in a row for 30 s. In that run, pauses of over 3 s made up 106 of the first 120 s.

1. The new leader fetched the archives from before the resize, whose ids its fold inherits. That took 2 to 10 s.
2. It built a fold, in 2 to 5 s.
3. It often built it twice. It got the next part first, and then the open question about the last part's copies, which made it go back.
4. A leader that returned had sometimes lost its fold, because the timer of an earlier term had dropped it.

Four steps held only 5 s of events, so the other stripes soon waited too.

## Options

| Option | Verdict |
|---|---|
| Stripes archive at their own pace | Not built. In one run a single stripe had most of the handovers, and its own backlog would have been refused just the same. |
| Fewer handovers | [Tried before](where-the-time-goes.md#a-third-set-fewer-handovers), and not enough. Handovers are also what keeps answers fresh. |
| A cheaper fold | An id takes 85 ns on an idle machine. It is the number of ids, and the fetching. |
| Followers keep a slow path's fold too | Not built. Each would need the fold's memory and CPU all the time. |
| The parts stay with the node that has the fold, until the next closing | Built first. It removed the pauses between closings, but see below. |
| **They stay for as long as that node keeps up** | Chosen. |

A part reads only committed entries, so any replica can write it. The home asks the *writer* directly, and the leader only if that fails.

- **The home remembers nothing.** The share's latest archive names its writer as its first holder, so a new leader of the home finds it too. A former leader accepts only if it has written all parts so far, and knows of no loss since it led.
- **The leader takes over** at any error, after 2 s of silence, or when a job takes 10 s. It also does once the writer's parts have taken 10 s longer than their events took to arrive, or it has had to repeat parts for 10 s.
- **A seal goes to the node that did the published part,** since only its fold is known to match.
- **Quiet stripes follow their leader,** as before. With under 2 million records in the dedup window, a new fold takes well under a second.

**Steps also grew.** A step's bytes were limited for its largest part, but its events for all parts together: 2.25 million, however many stripes there were. Now each stripe may get 750,000, as one log does. No part gets over 2.25 million.

## What it gains

Each column is one run on the same machines, at 3 million events/s. In the first, three of the generator's machines were short of CPU. The rows about steps cover 120 s from the resize.

| | Before | Before, with more generators | Staying until a closing, larger steps, and the timer mended |
|---|---|---|---|
| Saved, million/s | 2.29 | 1.77 | **2.56** |
| Refused, % | 2.3 | 22 | 1.0 |
| Closed to exact, s | 60 | 65 | **8.2** |
| Freshness, typical; slowest 1%, s | No score | No score | 2.0; 12.3 |
| Archived, million events | 107 | 74 | 213 |
| Most unarchived, MiB | 2,670 | 3,077 | 1,230 |
| New folds after the stripes' first | 13 | 15 | 6 |
| Seconds in pauses of over 3 s | 83 | 106 | 41 |
| The home's leader changed | 4 times | 3 times | Never |

The last row favours the third run, and the three changes were not timed apart there.

**The same code did badly at 2.5 million:** 2.33 million saved, no score, 0.4% refused, and 11 s from closed to exact. Steps paused for 46 s once. Most stripes moved to their leaders just after a closing, and the home's leader changed three times in the next 8 s.

- **Staying, by itself.** On one machine, six stripes took 360,000 events/s while nodes were slowed in turn, with smaller steps. New or refreshed folds fell from 22 to 7, and former leaders wrote 436 of 1,489 parts. That was the first form. The chosen one built 4, and every count was right. No run fell behind, since folds are small there.
- **Larger steps, by themselves.** In stretches with a backlog and no new fold, the traces show 1.9 to 2.6 million events/s archived before, and 3.4 million with them. The home's 1 s wait for blocks is paid less often. In the simulator, where a step has no fixed cost, six stripes took 6.3 s for a short backlog in place of 5.8.
- **The timer** was seen to cost one new fold in the first run.

**The chosen form has not been timed on separate machines.** It differs from the third column only in not moving at closings.

## An attempt to break it

A model that wrote none of the code read it, and found four bugs: [1890](bugs/bug-1890-closing-behind-a-writer.md), [1891](bugs/bug-1891-leader-sealed-for-a-writer.md), [1892](bugs/bug-1892-old-failure-shuns-a-leader.md) and [1893](bugs/bug-1893-one-part-with-all-events.md). All are fixed. No run showed a wrong count.

In its runs every stripe counted as busy, steps were small, and leaders were made to hand over after some of their parts. Otherwise no check reaches a former leader. Partitions were resized and rules changed throughout.

| Run | Faults | Parts by former leaders | Their runs of ids | Result |
|---|---|---|---|---|
| History, seed 1890, before the fixes | Kills, pauses, power cuts, empty and old disks, killed workers, a slow node | 479 of 549 | 0 | Held |
| History, 1891, before the fixes | A storm, a drain, a replacement, damaged files; 13 writers stalled for 3 to 13 s | 421 of 540 | 0 | Held. Amid six stalls, a return to one log took 70 s. |
| History, 1892 | Cut links; hung, full and failing disks | 390 of 575 | 4 | Held |
| History, 1893 | `trust-disks`, a lost archive of open windows, urgent rules | 348 of 465 | 10 | Held |
| Release check, 1894, without the upgrade | Seven kinds, two of them in surges | 622 of 879 | 18 | Held |
| 312 seeds of the stories in `tests.simulator.handing_over`; 64 more before the fixes | All spread stories | 14,472 of 46,900 | 238 | Held |

**The simulator's check of copies was wrong for writers.** It found a file's log by the order of the nodes, which a writer changes, and so failed 12 of the first 24 seeds. It is now told the log, which is stricter.

Not tried: real folds of millions of ids under faults, a part at its largest under a memory limit, and forced handovers during an upgrade. At level 6 the home asks only leaders.

## Wrong guesses

- I took the moment after a closing for the cheapest one to move, since a run then holds the ids. **It is the dearest.** The run takes up to 36 s to reach the leader, so five new folds read the whole minute, for 5 to 8 s. Then they fetched the run all the same. That was a pause of 17 s, and the run's largest backlog.
- I first judged a writer by how far the partition's archiving trailed. A closing alone sets that back by 8 s, and would have dismissed every former leader at once.

## What stands in the way

- **At 3 million, loops and cores are now the limit.** A full loop or no free core caused 75% of the long tail.
- **A closing stops steps for up to 8 s:** 4.1 s for its step and counts, and 3.7 s for the runs. Each waits for the slowest stripe.
- **Late events are dear.** Senders with a backlog make many. A part of 250,000 events took 0.2 s with none, 0.7 s with 4% and 1.4 s with all late, on one core. False hits of the filters make each step read most of the closed minute's ids.
- **A writer that dies still costs one or two new folds,** and a new leader of the home repeats up to four steps. Stripes still do the parts that its predecessor asked for, so one part was written four times. Larger steps make that dearer.
- **A writer may stay on a slow machine,** where its part of a closing takes longer. The coordinator does not know where writers are.
