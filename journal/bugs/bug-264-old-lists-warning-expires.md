# Bug 264: the warning about lists of 0.2.0 went with that release's orders

## Who found it

A tester's model read it in the code, and the model that fixed epochs reproduced it.

## How it showed

Once the order of 0.2.0 had expired, status no longer named the values that block nothing, though they were still in force.

## Cause

The check looked for the first order that was left.

## Fix

An expired order keeps its `based_on`, which 0.2.0 never wrote, and the check looks at epoch 2.

## Test

`test_the_warning_outlasts_the_orders_of_0_2` in `tests/compatibility/test_old_orders.py`

## Options and wrong guesses

Checking every cluster would warn for ever about a name such as `Channel #5`.

## Cost

None.
