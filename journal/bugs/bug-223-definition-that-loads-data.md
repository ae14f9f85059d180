# Bug 223: a definition that loads data at its first call was taken for a hanging one

## Who found it

A model that tested the fixes of the feed and of epochs.

## How it showed

Saving stalled for 25 s, the definition was suspended, and fraud counted as valid.

## Cause

The fix of bug 27 gave the first call 0.25 s, and each failure made a new child, which had to load again.

## Fix

A first call may take 8 s. If it ends, the worker repeats it itself, so that every later child inherits what was loaded.

## Test

`test_a_definition_may_load_data_at_first_and_rely_on_a_custom_rule` in `tests/node/test_hanging_definitions.py`.

## Options and wrong guesses

Warming up in the worker alone would let a real hang stop the worker. Data that only a later event loads still counts against that
event.

## Cost

A definition that really hangs on its first batch holds up its partition for 8 s more, once in each worker.
