# Bug 178: a dated price was dropped if it held already

## Who found it

A model that tested the fixes of billing and imports.

## How it showed

`rates --cpc 0.40 --from END` exited with 0 and stored nothing, as 0.40 was the price then. A discount of 0.10 that was set next,
from an earlier date, never ended: 100.00 was billed, not 400.00. 0.3.0 billed this rightly.

## Cause

The fix of [bug 38](bug-038-price-ended-at-empty-change.md) stopped storing edits that change no price. That bug's cases name no
date. One that names a price and a date says what the price is to be from then on.

## Fix

A dated edit that changes nothing is stored, and its revision lists the prices that it confirms. They count as changed there. An
edit that only repeats the change of its own minute confirms nothing, so a file can still be loaded twice.

## Test

`tests/billing/test_edits.py`: two stories, and the seeded model, which now knows confirmations. They were written with the fix;
the tester's script showed the bug.

## Options and wrong guesses

The first fix had moved the burden to the docs ("set the next price after it"), and deleted the test's case that said otherwise. A
test that a fix makes wrong was the warning.

0.3.0's rule, that a change of nothing confirms all prices, brings bug 38 back for `--cpm` and a backdated cpc. Confirming every
price that a dated row names would end a backdated cpc at each row of a file that only moves the cpm. The model found one more
case: a price of 0 dated into a free period is a confirmation too, or its second load stores one.

## Cost

A last field in each revision. Changes of nothing that 0.3.0 stored, and those of `PUT`, don't say what they were meant for, and
end no price.
