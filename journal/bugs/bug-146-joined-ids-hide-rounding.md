# Bug 146: a rounded number passes as part of a joined id

## Who found it

A model that tested the clients and connectors.

## How it showed

With `--map id=request+slot`, ids that a spreadsheet had rounded merged distinct events, with exit 0.

## Cause

The check ran on the joined text, which no longer looks like a number.

## Fix

Each part of a joined id or name is checked too.

## Test

`tests/loading/test_nothing_dropped.py::test_a_rounded_number_is_rejected_in_any_part_of_a_joined_id`, which failed before. The
tester's script held in its one run on the fix.

## Options and wrong guesses

Parts such as `7.0` stay allowed: they lose no digits, and files that have them already have ids.

## Cost

None.
