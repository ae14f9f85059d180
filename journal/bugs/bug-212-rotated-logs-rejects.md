# Bug 212: a rotated log's rejects are erased

## Who found it

A model that tested the clients and connectors.

## How it showed

`send` of a log, its rotation, and `send` of the same name again left only the second log's rejects.

## Cause

The file of rejects was replaced if all of them came from files of the names that the run read.

## Fix

It is only ever added to. A file's reject that is there already is not written again.

## Test

`test_a_run_keeps_all_earlier_rejects_and_repeats_none_of_a_file` in `tests/loading/test_nothing_dropped.py`. It replaces a test
that expected the erasure.

## Options and wrong guesses

No fingerprint tells a mended file from a rotated one: editors change the inode, and logs can begin alike.

## Cost

A row stays listed after it has been mended.
