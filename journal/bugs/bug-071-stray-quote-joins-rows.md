# Bug 71: a stray quote joins whole rows into one event

## Who found it

A model that tested the clients and connectors.

## How it showed

Four rows, of which the first opened a quote and the third held one, gave two events, a warning and exit 0.

## Cause

That is valid CSV by RFC 4180, so it was read as such, and only suspected.

## Fix

If a later line of the joined row would be a valid event under the mapping, all its lines go to the rejects as one entry. Under
`--make-ids` the import stops there, since removing the quote renumbers all later rows. Otherwise the cell is text, and there is
no warning.

## Test

`tests/loading/test_nothing_dropped.py`: the last two tests, which failed before. They replace the test of the warning.
`test_a_row_reads_the_same_by_either_parser` used `--make-ids` on such rows; it now runs once with them and once with made ids.

## Options and wrong guesses

Reading the inner lines as rows would count events out of a note that quotes a log. The old suspicion, by the number of commas,
would have rejected prose.

## Cost

A cell that really holds a valid row of its own table can't be imported from CSV.
