# Bug 292: a rule that loads slowly gets every order refused

## Who found it

A model that tested the fixes of epochs and plugins.

## How it showed

A rule in force had come to load in 2 s. An unrelated block got 422 at each node that had not screened events.

## Cause

An order's check allows a rule's first call 0.25 s.

## Fix

Open.

## Test

`tests/known_bugs/test_292_slow_rule_refuses_orders.py`, expected to fail.

## Options and wrong guesses

No fix was tried, for lack of time. Allowing 8 s is one line, but the check shares a worker with the screening of live events, so
an order with a rule that hangs would then hold up saving.

## Cost

None.
