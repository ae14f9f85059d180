# Bug 1900: a replay stayed at 100% on an overloaded spread cluster

**A cause that explains it is fixed.** It has not been tried again on the 24 machines that showed it. The project's benchmark found it, and a model that wrote none of the code suggested the cause.

## How it showed

In at least two runs past capacity, at 3 and 4 million events/s with half in one advertiser, the epoch was `replaying` with all its events done. The benchmark gave up after 30 s or more.
In the run at 4 million, some partitions had switched and others had not, and each answer named its rules. The check lists the first thousand of the groups that it could therefore not compare. All of those had the right total.

## Cause

A replay switches after a last round that holds the slow path, and began that only within 8 million positions of the archive's end. Live events take up positions too, although the replay counts none of them.
A busy partition archives more than that during one round, or in the four steps that may be under way while the replay waits for its turn. So it never came near enough.

My earlier guess was that five changes of the home's leader had each interrupted the switch. That may have added to it.

## Fix

The bound counts the records in the replay's own minutes. It costs nothing.

## Tests

`test_a_replay_switches_however_many_live_events_are_archived_during_each_round` in `tests/simulator/test_slow_recounts.py` never ends its replay under the old bound.
`test_closing_never_waits_for_a_replay_that_is_far_behind` keeps its limit, and now measures records too.

## What remains

A change of leader still begins the switch's comparison again.
