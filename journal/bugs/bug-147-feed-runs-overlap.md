# Bug 147: two runs of export --changes overwrite each other

## Who found it

A model that tested the clients and connectors.

## How it showed

A slow run replaced a quicker one's file between its loading and its removal, and moved the state on. Those changes never reached
the warehouse.

## Cause

The check that the file doesn't exist, the reading of the state and the two renames were not one step.

## Fix

A run holds a lock on `.STATE.lock` from before the check until after the state is written. A second run exits with 1.

## Test

`tests/cli/test_export_epochs.py::test_a_second_run_of_one_feed_is_refused_while_the_first_lasts`, which failed before. The
tester's script held in its one run on the fix.

## Options and wrong guesses

The state itself can't be locked, as it is replaced. Locking its folder would stop two feeds that share one. Waiting for the lock
would pile up runs behind a stuck one.

## Cost

One empty file beside the state.
