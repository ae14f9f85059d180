# Bug 257: another advertiser's exports refused and starved polls of a top

## Who found it

A model that tested the fixes of serving and the relay.

## How it showed

Beside one export at a time, 51 of 120 polls of a top got 429. Beside two, eight advertisers' polls waited 11 to 13 s at the median.

## Cause

A job's length included its wait for the other group's export, and the queue multiplied that by its own length. And the worker went to
the waiting export before the next top had asked for it, so the groups alternated by job instead of by time.

## Fix

A job is timed from when it has the worker. A group keeps the worker until its next job has asked for it.

## Test

`test_short_jobs_get_their_groups_half_of_the_time_and_are_not_judged_by_their_wait_for_an_export` in `tests/node/test_workers.py`.
The tester's script held in its one run: all 309 polls were answered, within 2.1 s.

## Options and wrong guesses

Two turns for each group would also keep its next job in line, but a newcomer would then wait for two exports.

## Cost

A few iterations of the loop between two jobs. Not timed. A poll still waits for the one export that is running.
