# Bug 330: after a raise of lateness under 0.3.0, a block that was taken in an outage replayed exact windows

## Who found it

The model that tested rules, epochs and plugins.

## How it showed

A node without replicas took a block while no leader answered. A window that had been exact for an hour went from 100 valid clicks
to 0.

## Cause

The fix of bug 291 relies on a number that changes of 0.3.0 lack.

## Fix

The history beside such a change has each one's time and the lateness before it. Those give the windows that had closed.

## Test

`test_an_order_that_no_leader_answers_reaches_no_closed_window` in `tests/simulator/test_activation.py`.

## Options and wrong guesses

Taking the present minute for such a change would bring bug 290 back for every cluster that 0.3.0 has changed.

## Cost

None.
