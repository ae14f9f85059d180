# Bug 148: the example of a fix undoes the built-in one

## Who found it

A model that tested the clients and connectors.

## How it showed

A replay with `examples/anonymous_clicks.py` billed blocked addresses that had a port, and capped all `null` users as one person.

## Cause

It subclassed version 1, and new clusters use 1000002.

## Fix

It subclasses `AsLogged`, and reads users without their placeholders.

## Test

`tests/counting/test_examples_keep_fixes.py`, which failed before. The tester's script held in its one run on the fix.

## Options and wrong guesses

None were tried.

## Cost

A copy that is in use must keep its answers. The changelog says to give the corrected one a new number.
