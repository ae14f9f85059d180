# Bug 303: a test of large answers failed by chance

## Who found it

A model that fixed overload saw it fail once. A model that read the worker's cache found why.

## How it showed

`test_many_windows_are_cut_by_the_worker` got two different texts for the same windows, once, and not in 793 repeats.

## Cause

A worker numbers an advertiser's campaigns as it meets them, remembers that, and writes JSON members in that order. If an earlier
test in the same process had read only live minutes of that advertiser, the first answer used their order and then dropped the
memory. The second used the block's order. The counts were the same, and JSON members have no order, so the test was wrong.

## Fix

The test now leaves that memory itself, which made it fail every time. It compares the parsed JSON, and the bytes of the CSV,
whose rows are sorted.

## Test

The same, in `tests/serving/test_top.py`.

## Options and wrong guesses

Repeating the test alone could never show it, and neither did running it after each of its neighbours. Sorting the members would
cost every large answer time, for an order that nothing promises.

## Cost

None.
