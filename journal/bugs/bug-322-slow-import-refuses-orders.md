# Bug 322: a rule whose module imports slowly could not be ordered

## Who found it

The model that tested rules, epochs and plugins.

## How it showed

The module took 0.6 s to import. Nine of nine orders got 422, which 0.3.0 took.

## Cause

Each new child imported the module within the 0.25 s of an order's check.

## Fix

That of [bug 292](bug-292-slow-rule-refuses-orders.md).

## Test

`tests/node/test_slowly_loading_rules.py`.

## Options and wrong guesses

None.

## Cost

That of bug 292.
