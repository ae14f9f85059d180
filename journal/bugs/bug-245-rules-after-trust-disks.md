# Bug 245: after `trust-disks`, resent events lost the rules of their minutes

## Who found it

A model that tested the operator's tools.

## How it showed

All three disks of a partition were lost, and a day's events were sent again. They were billed at 1000.00, not 900.00, if 0.3.0
had taken the order for the block, or if any replay was staged.

## Cause

A blank log gets old minutes' rules back by the recount of bug 54. That needs the order's first minute, which only the lost log
knew for 0.3.0's orders. And the blank log began the staged replay first, behind which the recount waits.

## Fix

The first partition's leader copies each old epoch's beginnings from the logs into its order, once (`epochs/old_orders.py`). A
replay that is only staged doesn't begin while activated rules are still being put in force, unless that is stuck.

## Test

The second test of `tests/node/test_rules_through_outages.py`.

## Options and wrong guesses

Letting a recount displace a staged replay would throw hours of work away for each late activation. Disks that were lost before
the upgrade have taken those dates with them.

## Cost

One write for each old order. A staged replay can begin some seconds later.
