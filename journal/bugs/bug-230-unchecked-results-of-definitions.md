# Bug 230: A definition's result passed the trial, and crashed every node

## Who found it

A model that tested the fixes of the feed and of epochs.

## How it showed

`blocked` returned an Arrow array, as custom rules do, or `clicker` did. The first click ended the nodes again and again, and an
order for the built-in definition did not help. 0.3.0 has it too.

## Cause

The trial converted the result of `blocked` and dropped that of `clicker`. Counting used both as they came.

## Fix

The guard around a plugin converts both, for the trial and for counting alike. A result that it can't convert, or of the wrong
length, raises, so the trial exempts those events.

## Test

`test_no_result_of_a_definition_crashes_a_node` in `tests/node/test_hanging_definitions.py`.

## Options and wrong guesses

Only refusing Arrow arrays in the trial would have left a cluster down whose log already holds such events. Converting should free
it; that was not run. A log with events whose `clicker` result can't be converted is not freed.

## Cost

One copy of a byte per event under a plugin's definition. Not timed.
