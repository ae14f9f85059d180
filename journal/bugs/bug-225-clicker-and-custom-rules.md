# Bug 225: the trial gave `clicker` the clicks that a custom rule blocks

## Who found it

A model that tested the fixes of the feed and of epochs.

## How it showed

A sound definition was suspended, as in bug 202.

## Cause

The trial silenced custom rules, since they have to be tried first, and after `shown`.

## Fix

Under custom rules, `clicker` is tried in a third step, after them, and with them.

## Test

`test_a_definition_may_load_data_at_first_and_rely_on_a_custom_rule` in `tests/node/test_hanging_definitions.py`.

## Options and wrong guesses

The fix of bug 202 had left this case, in the belief that it would only cost an exemption now and then.

## Cost

One more call for each batch with clicks, under a plugin definition with custom rules.
