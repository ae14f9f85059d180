# Bug 202: the trial called `clicker` on blocked clicks

## Who found it

A model that tested the core, and read the fix of bug 27.

## How it showed

A sound definition whose `clicker` relied on `blocked` was suspended, and 100 of 100 forged clicks counted as valid, with their
invoices held.

## Cause

The first fix of bug 27 gave `clicker` every click, though counting gives it only those that passed. The audit in plain Python
always had.

## Fix

Both leave out blocked clicks.

## Test

`tests/node/test_hanging_definitions.py`, whose definition needs a stored list, fails only under one, and refuses blocked clicks
in `clicker`.

## Options and wrong guesses

A click that only a custom rule blocks still reaches `clicker` in the trial. If it fails there, the event is exempted and holds
its invoice.

## Cost

None.
