# Bug 270: a node without replicas kept raw records in its log

## Who found it

A model that tested the operator's tools.

## How it showed

A node whose replica had moved still had the events' addresses in its log 30 days later, under a retention of two days.

## Cause

A log file ended only at 64 MiB, and old files were deleted only by a commit. A node without replicas makes none.

## Fix

Dropping the last log ends the current file, and such a node commits for as long as it has a file without entries. That also cleans
a node that an earlier release left so.

## Test

`tests/storage/test_idle_log.py`.

## Options and wrong guesses

A node that found damage at its start keeps its files until it has a replica or restarts without damage, since they are the evidence
that its next log must be marked.

## Cost

One more sync.
