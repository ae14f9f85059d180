# Bug 203: a definition that raised under empty rules stopped all saving after the upgrade

## Who found it

A model that tested the core, and read the fix of bug 27.

## How it showed

A definition that 0.3.0 ran rightly could not be tried "whatever the event", so every event got 503.

## Cause

As in bug 201. The trial also began with an event without optional fields, which no definition had ever had to bear.

## Fix

It is tried with its own rules, and only on real events. Orders no longer try it on a bare event either.

## Test

`tests/node/test_hanging_definitions.py`, whose definition needs a stored list, fails only under one, and refuses blocked clicks
in `clicker`.

## Options and wrong guesses

None.

## Cost

None.
