# Bug 400: a suspended leader was taken for stuck

## How it showed

Seed 11093 with `--spread` never settled: one stripe's planned leader stayed unfit for half an hour. No answer was wrong.

## Cause

A leader gives way for 30 minutes if its closings make no progress for three. The seed moved that node's monotonic clock on by five minutes, as a suspension does, while a closing waited.
Any log could meet this. A stripe's closings wait longer than a home's, so the seeds with stripes found it.

## Fix

Time in which the replica was not polled at all doesn't count.

## Test

`test_a_leader_that_was_suspended_while_a_closing_waited_is_not_taken_for_stuck`, in `tests/simulator/test_stripes.py`.
