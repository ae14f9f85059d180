# Bug 338: a burst of reads was refused after an export, if anyone read once a second

## Who found it

A model that tested the fixes of serving and overload.

## How it showed

Three seconds after an export had ended, 15 to 17 of 20 short reads got 429. Even without an export, bursts of 30 and 60 lost 17 to 38%.
0.3.0 served all.

## Cause

The fix of bug 293 forgot the average turn only after a whole second without a job. And since bug 113, any crowd could expect to
wait only half a second.

## Fix

The average halves in each 0.1 s of idleness, and counts only while another advertiser's job waits or runs. A crowd may wait 2 s if
it has lost no job in the last second, and others have no more than three waiting. The tester's script then held in its one run, and
bursts of 8 to 60 of three kinds got no 429.

## Test

The tests of bursts in `tests/node/test_fair.py`. `test_the_first_jobs_of_a_crowd_are_judged_as_its_later_ones` now has a rival, since
its crowd alone is a burst.

## Options and wrong guesses

Allowing every crowd 2 s would bring back the cause of bug 113: a flood of many advertisers is judged by an idle worker's speed.

## Cost

A single advertiser's flood can queue 2 s of work before its first refusal. Beside a running export a burst still loses most reads,
promptly: 17 of 20 in one run.
