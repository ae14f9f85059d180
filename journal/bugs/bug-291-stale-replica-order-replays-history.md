# Bug 291: after a raise of lateness, a block that a restarted node took in an outage replayed exact windows

## Who found it

A model that tested the fix of bug 286.

## How it showed

The epoch began two hours early, and an exact window went from 100 valid clicks to 0.

## Cause

That fix trusted the node's own logs to show what had closed. A node that has just started, or lags, knows less.

## Fix

That of [bug 290](bug-290-gateway-order-misses-open-windows.md).

## Test

That of bug 290, and the first test of `tests/node/test_rules_through_outages.py`.

## Options and wrong guesses

A raise that 0.3.0 made has no such record: see [bug 330](bug-330-old-raise-of-lateness.md).

## Cost

None.
