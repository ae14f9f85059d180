# Bug 1601: a return to one log waits while steps are very slow

**Open.** 0.6.0 has the same code.

## Who found it

`tests/upgrade/test_spread_under_traffic.py`, once, while the machine's load average was about 200.

## How it showed

Six partitions were told to change their number of logs. The one that was to return to one log took 172 s, and the check allows 150 s. No answer was wrong.
By the times in the files' names, every partition then went 20 to 50 s without a step, and one closing took about a minute. Steps run at a lower priority than the node.

## Cause

A return to one log pauses impressions for one step. To keep that short, `_shorten_backlog` first runs steps until they stop getting shorter, which takes at least two.
It gives up when a closing is near, and begins again after it. So a closing and two more steps must fit into a minute.

In the simulator, each job of a step was delayed:

| Delay | The return took | Windows |
|---|---|---|
| 3 s | 36 s | In time |
| 3.7 s | 50 s | In time |
| 4.5 s | Over 200 s | One closing was under way at the end |
| 5.2 s | Over 200 s | Four minutes behind, so staying spread is right |

## Why it is open

Going ahead would refuse the partition's impressions for a whole slow step. In that run it was 13 s. The partition works meanwhile, and returns once its machines have CPU again.
Remembering the last step's time across a closing would save one of the two steps. By the files' times, that would not clearly have been enough in that run. It was not built.

## Test

`tests/known_bugs/test_1601_return_to_one_log_waits.py`.
