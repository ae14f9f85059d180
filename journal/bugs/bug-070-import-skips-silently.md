# Bug 70: four inputs load wrongly, with exit 0

## Who found it

A model that tested the clients and connectors.

## How it showed

Rows above a sorted file's header vanished if a cell was empty. A second array one level down was ignored. A pause on a
non-blocking standard input was taken for its end. Under `--make-ids`, a half-written last line counted again once it was whole.

## Cause

A line above the header was taken for data only if every cell was filled. The rest of a JSON document was searched at its top
level only. A buffered reader returns nothing when a read would block. A last line without its line end was completed silently.

## Fix

A line above the header is rejected if it has every needed cell, two cells at least, and a digit. Under `--make-ids` that stops
the import before anything is sent, since moving the header changes every id. The search for other events goes to any depth.
Standard input is read through a file that waits. Under `--make-ids`, a table's last line is rejected if it has no line end.

## Test

`tests/loading/test_nothing_dropped.py` has a test for each, and all failed before.

## Options and wrong guesses

Making the descriptor blocking would change it for the program that shares it. For the last line, the file's age was considered as
evidence, but a buffered logger can hold half a line for hours, and a copy keeps it for ever. The id can't leave out the last
cell, as today's ids must stay.

Not covered: a half-written last row that spans lines inside quotes.

## Cost

Some programs save a table without a last line end. With `--make-ids`, such a file's last row is now rejected until one is added;
the ids are the same either way.
