# Bug 1742: a gateway whose clock was ahead refused streams of the network

**Fixed.** No release has the bug.

## How it showed

`checks.history --seed 1745 --faults clock-of-leader,clocks-ahead,clocks-behind` set two clocks a year ahead. A stream with `all=true` then got 422, "from may lie at most 10,080 minutes back", for a `from` of minutes ago.
Clients don't repeat a 422, so a dashboard would have stayed dark. With `top=1000`, a day's error was enough.

## Cause

Two early checks of a stream's size counted its minutes by the gateway's clock. An advertiser's stream goes by log time.

## Fix

If the gateway's clock objects, it asks a partition for log time, and that decides. A clock that is behind was no trouble, since a later check already went by log time.

## Test

`tests/network/test_wrong_clock.py`. Two of its cases fail without the fix.
