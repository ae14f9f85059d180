# Bug 401: many overloaded partitions took minutes to spread

## How it showed

A new cluster of 24 machines with six partitions was given 5 million events/s at once. Nine resizes followed. The first ones chose only two to four logs, and the second
ones took 37 to 50 s each. Answers were still stale after 120 s, and the brake had refused 31 million events. In another run, a partition that kept up refused 11 million during its resize.

## Cause

- Senders wait for whichever partition is full, so each partition saw only a part of its load, and got too few logs.
- A resize braked the old logs until their steps had caught up, which took long on busy machines.

## Fix

New stripes open before the old logs are archived, and the brake is gone. A log at its limit [gets its share of the nodes at once](../spreading-by-load.md#hidden-load).

In three runs at 5 or 6 million on 24 machines, each of the six partitions then needed one change. All were spread after 50 s, 20 s and, with the last code, 17 s.
On 48 machines the largest still needed a second. Those loads remain [more than the machines carry](../the-slowest-leader.md).

Senders that catch up for less than 30 s [no longer get a partition spread](../spreading-by-default.md), and spreading by load is the default.

## A full leader on a slower machine

A leader whose host withholds about a fifth of its time can be full, and hold up every request. Its log uses too little CPU time to be spread, and its machine is not slow enough for a move.
On 24 machines one such leader stayed for a whole run, whose freshness p99 was 0.67 s.

Since 0.8.0, [a standing queue spreads a log](../one-decider-for-leaders.md#spreading-by-what-waits) from 0.35 cores on. That was not run on separate machines. A full leader whose credit is never cut still stays.

## Test

`tests/control/test_spreading.py` has the sizes, and `test_a_full_leader_whose_senders_only_wait_gets_more_logs_after_three_seconds`.
That replaces an expected failure which gave the rule only a CPU time and a handicap, and so could not show a queue.
