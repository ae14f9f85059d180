# Bug 183: a stray quote still joined rows that had quotes or flaws

## Who found it

A model that tested the fixes of billing and imports.

## How it showed

Two rows became one event, with exit 0, if the second had a quoted comma, as user agents do, or an invalid time.

## Cause

The check of bug 71 cut the later lines at every delimiter, and asked for a valid event.

## Fix

Later lines are read both literally and as CSV. One that has a row's width and all needed cells, with a digit among them, counts
as a row.

## Test

`test_a_stray_quote_hides_no_row_that_has_quotes_or_flaws_of_its_own` in `tests/loading/test_nothing_dropped.py`.

## Options and wrong guesses

A warning, as in 0.3.0, leaves exit 0 with an event lost.

## Cost

A cell that really holds such a line is rejected, with its content.
