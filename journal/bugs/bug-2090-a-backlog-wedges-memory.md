# Bug 2090: after one backlog, a partition never closed a window again

**Fixed.** Found by a model that wrote none of the code.

## How it showed

Three nodes had the 1,706 MiB that the sizing guide gives for 50,000 events/s. Senders flushed 15 minutes of events, half of them one advertiser's.
In my run of 0.7.0, that partition's step was killed 72 times, its windows had waited 241 s, and 16 million events were still with the senders.

## Cause

Ids left memory only after a closing's step, and a backlog brings a quarter of an hour's ids between two closings. Every replica held them at 26 bytes each.
The step needed a further copy, and then half as much again to seal it. Smaller steps did not help, since each new worker first rebuilt that copy.

## Fix

Each fold spills its tables to files of its own, once they take over a third of the spare memory. That holds for live folds, rebuilds and the slow path.
The slow path then seals a run from its spills, a 64th at a time. [The decision](../spilling-ids.md) has the options and figures.

## Cost

With memory to spare, a busy fold reads the free memory twice a second, and nothing more. A spill takes about 50 ns of CPU and 13 bytes of disk for each id, and 200 ns and 33 bytes in the slow path.
No record, message or lasting format has changed.

## Tests

`tests/slowpath/test_spills.py`. Without spills, `test_a_backlog_between_two_closings_is_neither_stepped_nor_rebuilt_in_memory` and `test_a_live_fold_keeps_a_fraction_of_the_memory_that_is_spare` fail.
The others compare verdicts with a plain dictionary and counts with a recount, also with lost runs, a full disk and a damaged spill.

## What remains

**The script held in two runs, and failed in two.** Both failures came while other work kept the 32-core machine at a load of 90 to 175, and closings then waited over 240 s.
In the first no step was killed, and four times the memory did not end the backlog within 200 s. Only its last line was kept.
I watched the second. The busy step worker got 0.4 of a core, and hardly ever waited for the disk. The partition changed its leader 27 times in ten minutes, 26 of them for a machine that seemed slow.
Each change drops the steps under way, and the new leader's worker must first rebuild its fold. Windows still closed now and then, but the backlog did not shrink.
So a backlog does not drain on machines that are that short of CPU. Those handovers look like bugs 1592 and 1702. With [one decider for leaders](../one-decider-for-leaders.md), waits for cores that the replicas share move no log. The script has not been run on a starved machine since.

- Filters stay in memory, at 3.25 bytes for each id of the remembered minutes. The sizing guide covers that at the rate that it was planned for.
- Ids under a plugin's own identity are never spilled, nor are those that a resize holds while it loads them.
- A node that is short of both memory and disk can't spill. It refuses events as before, and status names both causes.
