# Bug 149: a second run erases the first one's rejects

## Who found it

A model that tested the clients and connectors.

## How it showed

A second `send -` replaced `stdin.rejects.ndjson`, which held the only copy of the first pipe's bad rows.

## Cause

The file was emptied unless `--from-line` was given.

## Fix

It is replaced only if every row in it came from a file that this run reads again from its start. Otherwise the run adds to it.

## Test

`tests/loading/test_nothing_dropped.py::test_a_run_replaces_only_the_rejects_that_it_can_make_again`, which failed before. The
tester's script held in its one run on the fix.

## Options and wrong guesses

Always adding is simpler, but a run after mending a file would then list old and new rejects together. A file that was rotated
under the same name still replaces its predecessor's rejects.

## Cost

The old rejects are read once.
