# Bug 1284: stale answers for 20 s amid resizes

A model that wrote none of the code saw it once, in `checks/release` with seed 1, at a load average near 150 on 32 cores.

## How it showed

A partition had just been resized to three logs, and two more resizes were planned within ten seconds. One new stripe then answered no round for 19.6 s,
where the check allows 15 s. All 58 answers of that time said that they were stale, and every count was right.

The nodes' logs showed folds of 230,000 ids that took 3.4 to 4.8 s to build, and one node that called its processor slow 17 s after the stall began.
It ended a second later, when the coordinator moved that stripe's leader.

## A cause that fits

A stripe's first report waits until its rules are compiled. That ran on the loop's default threads, of which there are four more than cores, first come first served. Folds are built on the same threads,
and a follower's sleeps for two thirds of its time. Several resizes in a row put a fold for each planned stripe there, so compiling could wait for all of them.
The leader was sound by every other sign, and only a report that *fails* makes it give way. That explains why the stripe was a new one, and why another leader answered at once.

**It is found by reading, and the run's logs are gone.** So a starved leader remains possible too. Such a leader now [hands over within a second](../lost-time.md), which it did not in that run.

## Fix

Rules are compiled on threads of their own. And the other stripes' events [no longer wait](../rounds-without-the-slowest.md) for a silent one.

## Test

`tests/node/test_compiling_on_stripes.py` fills the loop's threads, and compiles.
