# Bug 150: --set takes a list as one value

## Who found it

A model that tested the clients and connectors.

## How it showed

`--set advertiser=acme,campaign=spring`, written as `--map` is, saved every row for an advertiser of that whole name.

## Cause

A constant may hold commas, so the flag doesn't split at them.

## Fix

A value that holds `,FIELD=` is refused, and so is a list in `--value`.

## Test

`tests/loading/test_nothing_dropped.py::test_a_list_in_a_flag_that_takes_one_value_is_refused`, which failed before. The tester's
script held in its one run on the fix.

## Options and wrong guesses

Splitting would be a guess, and a new feature.

## Cost

Such a constant can't be given.
