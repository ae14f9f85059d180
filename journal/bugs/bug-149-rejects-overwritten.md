# Bug 149: a second run erases the first one's rejects

## Who found it

A model that tested the clients and connectors.

## How it showed

A second `send -` replaced `stdin.rejects.ndjson`, which held the only copy of the first pipe's bad rows.

## Cause

The file was emptied unless `--from-line` was given.

## Fix

A run adds to it. The first fix had an exception, which was [bug 212](bug-212-rotated-logs-rejects.md).

## Test

`tests/loading/test_nothing_dropped.py::test_a_run_keeps_all_earlier_rejects_and_repeats_none_of_a_file`.

## Options and wrong guesses

See bug 212.

## Cost

The old rejects are read once.
