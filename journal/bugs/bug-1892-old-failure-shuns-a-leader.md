# Bug 1892: one failed part could keep a sound node from leading for half an hour

## Who found it

A model that wrote none of the code, by reading it. It was never released.

## Cause

A stripe's leader hands over after a minute of failed parts. A failure as a former leader began that minute too, and nothing ended it, since the node got no further parts.
When it led again, its first failure looked like the end of a long series.

## Fix

Only a leader's failures count.

## Test

`test_a_failure_as_a_former_leader_does_not_count_against_a_later_term`, in `tests/simulator/test_writers.py`.
