# Bug 171: joined tables are read under the first one's header

## Who found it

A model that tested the clients and connectors.

## How it showed

`cat a.csv b.csv | kestrel import -`, with two columns swapped in b: its header was rejected as a row, and its rows were saved
with advertiser and campaign swapped.

## Cause

The header is found once.

## Fix

A later line that names all the needed columns, and differs from the header, stops the import before its piece is sent.

## Test

`tests/loading/test_nothing_dropped.py::test_a_second_header_with_other_columns_stops_it`, which failed before.

## Options and wrong guesses

Following the new header, as the W3C reader does, would be a feature, and would change made ids. Looking only at lines without a
digit would miss headings such as `c1`.

## Cost

One search of each line for the longest needed name.
