# Bug 195: `cluster wait` passed with rotten copies of the log

## Who found it

A model that tested the fixes of the clients and of `cluster wait`.

## How it showed

With one bit flipped in two replicas' logs, the wait ended in 1.5 s. Replacing the third disk then destroyed the only sound copy
of saved events.

## Cause

The fix of bug 10 reread only files. The scrub reads a log at 4 MiB in 10 s.

## Fix

The census has each replica read its whole log, by the scrub's own code. One that finds damage fetches the log again, and the wait
goes on until it is in step.

## Test

`test_the_wait_ends_only_once_rotten_logs_are_replaced` in `tests/control/test_rotten_files.py`.

## Options and wrong guesses

Asking all replicas at once is quicker, but two that cut their logs together are a second failure that the wait itself would
cause.

## Cost

Each `cluster wait` reads the retained log three times, one replica after another. That was not timed. Checkpoints are not reread.
