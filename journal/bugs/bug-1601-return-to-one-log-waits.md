# Bug 1601: a return to one log waited while steps were very slow

**Fixed.** 0.6.0 has the bug.

## Who found it

`tests/upgrade/test_spread_under_traffic.py`, once, while the machine's load average was about 200.

## How it showed

Six partitions were told to change their number of logs. The one that was to return to one log took 172 s, and the check allows 150 s. No answer was wrong.
By the times in the files' names, every partition then went 20 to 50 s without a step, and one closing took about a minute. Steps run at a lower priority than the node.

## Cause

A return to one log pauses impressions for one step. To keep that short, `_shorten_backlog` first runs steps until they stop getting shorter, which takes at least two.
It gives up when a closing is near, and begins again after it. So a closing and two more steps had to fit into a minute.

## The first test was partly wrong

It delayed each job of a step by 4.5 s. But the simulator ends every call after 5 s, where a real one has 600. So a stripe's part timed out and was done again and again, which no real node does.
The test now has cases with the real time-out too. With it, the bug begins at a delay of about 8 s.

## Fix

A step of over 3 s is remembered across a closing, so one more step is enough. Simulated seconds until the partition had one log, one seed each:

| Delay of each job, s | Before | After |
|---|---|---|
| 4.5 | 49 | 38 |
| 6 | 61 | 48 |
| 8 | Over 249 | 63 |
| 10 | Over 249 | 110 |
| 12 | Over 249 | Over 249 |
| 14 | 246 | 189 |

From 12 s on, a closing's four jobs leave no time for even one step. Such steps barely keep up, and one log's would not, so the partition should stay spread.

## Test

`tests/simulator/test_slow_return_to_one_log.py`.
