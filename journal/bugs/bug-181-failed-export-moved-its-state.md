# Bug 181: a failed export of changes moved its state on

## Who found it

A model that tested the fixes of billing and imports.

## How it showed

With a partition down, `export --changes` wrote the others' rows, moved its state and exited with 1. A job of the form `export >
FILE && load FILE` never loaded those rows: 31 of 40 advertisers.

## Cause

The fix of bug 126 changed only the exit status. Every other failure means that nothing is to be loaded.

## Fix

The command fails before its file or its state appears.

## Test

`test_a_feed_that_lacks_a_partition_fails_and_leaves_nothing` in `tests/cli/test_export_epochs.py`, and the cluster's test in
`tests/changes`.

## Options and wrong guesses

An exit status of its own would still be a failure to `&&`. Exit 0 is bug 126.

## Cost

While one partition is down, the command exports no partition's changes. The API still gives them.
