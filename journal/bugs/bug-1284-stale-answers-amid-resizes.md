# Bug 1284: stale answers for 20 s amid resizes

Open. A model that wrote none of the code saw it once, in `checks/release` with seed 1, at a load average near 150 on 32 cores.

A partition had just been resized to three logs, and two more resizes were planned within ten seconds. One new stripe then answered no round for 19.6 s,
where the check allows 15 s. All 58 answers of that time said that they were stale, and every count was right.

The nodes' logs show folds of 230,000 ids that took 3.4 to 4.8 s to build, and one node that called its processor slow 17 s after the stall began.
It ended a second later, when the coordinator moved that stripe's leader. So a starved leader that no signal saw in time is the likely cause, as in
[bug 461](bug-461-reads-wait-during-resizes.md). That is not shown, and there is no test of it yet.
