# Bug 2021: after an outage, a backlog was taken for live events under wrong clocks

**Fixed.** Found by a model that wrote none of the code.

## How it showed

Three nodes were stopped for an hour, and 600 senders then sent their backlogs, oldest first. Every clock was right.
All events were refused again and again, once for 325 of 400 s, and the backlog grew.

## Cause

Events whose times keep pace with a clock for 3 s count as live. Among many senders' old batches, some always do by chance.
Live events far before the nodes' clocks halted log time, and a halt refuses everything.

The test of pace can't be made exact: a backlog that is sent at the speed of the clock *is* a live sender with a slow clock. So the mistake was what it cost to be wrong.

## Fix

A pace no longer halts anything. It has two effects:

- No client's stated time confirms the gap. An event of the present still does.
- Log time follows the earliest such pace, and every event that follows closely on that, in steps of up to 30 s by default. It doesn't leap to an event beyond a hole.

A crowd has no holes, so it is taken at its own speed. One sender whose clock is an hour fast lies beyond a hole, and only its events wait.
A partition without live events of its own is told the time that the others show, and no longer only that there is one.

Under wrong clocks, live events are now saved as well. Before, they were refused for an hour.

## Options

| Option | Verdict |
|---|---|
| Delete the pace, and always follow the newest event | One fast sender would close an hour, beside thousands that are right. |
| Follow the median of the arriving times | Refused events are sent again and again, so two misdated ones outvote a live sender. The simulator has that story. |
| Follow only the earliest pace | The whole crowd would be held within `ahead` of its slowest sender. |
| Take events far beyond log time | No window would close meanwhile, so memory would grow with the backlog. |

## Wrong guesses

- Steps of a quarter of `ahead`, and then of 6 s, left holes in a crowd of 100 batches under the simulator's `ahead` of 3 s. The least step is now 10 s.
- Paces were first kept by the moment at which they began. A right and a fast sender began at the same moment, and the fast one replaced the other.

## What remains

- Senders that lie beyond a hole wait while an earlier one keeps pace, for an hour at most, unless a current event comes.
- While partition 0 is led by 0.7.0, a quiet partition hears only that others disagree, and takes no event beyond a hole.

## Tests

`test_a_crowds_backlog_is_never_refused_whatever_its_pace` and `test_one_fast_sender_closes_nothing_under_wrong_clocks` in `tests/log/test_logtime.py`.
With the fix, the script's senders were refused for 0 of 240 s, and their backlog fell from 18.0 to 16.9 million events, which is their own speed.

Three older tests described the old mechanism, and were changed:

| Test | Change |
|---|---|
| `test_other_partitions_senders_hold_up_a_leap_only_while_they_are_heard_of` | The first 10 s now show the probation, which still refuses. |
| `test_clocks_that_no_client_confirms_close_no_future_minute` | Its right client now contradicts the clocks, so status has other words. |
| `test_retries_of_old_batches_do_not_prolong_a_real_outage` | It required that events which keep pace be refused. It then gave the first batch 30 s and the next 10 s more. Now both must be taken within the 30 s. |
