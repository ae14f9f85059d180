# Bug 323: a custom rule that loaded its data on first need was suspended

## Who found it

The model that tested rules, epochs and plugins.

## How it showed

The rule loaded a table in 0.6 s when it first met an address. Saving 100 clicks took 90 s, and 50 fraudulent ones counted as valid,
with their invoices held.

## Cause

Only the bare event got 8 s, and it has no address. The fix of bug 242 covered only definitions.

## Fix

Any call of a rule that takes too long gets 8 s too. If it passes, the worker repeats it, and its children inherit the data. Once 8
s were wasted, the rule gets no more for an hour.

## Test

`test_a_rule_may_load_data_when_an_event_first_needs_it` in `tests/counting/test_sandbox.py`.

## Options and wrong guesses

Definitions get such a try every minute. A sender can often make a rule hang, so rules get fewer. A shorter first try would have
kept hangs cheap, but exempted an event from each rule that loads for longer.

## Cost

An event on which a rule really hangs holds back the others for 8 s more, once an hour in each worker. A first load within that hour
still counts as a hang.

## Since 0.5.0

A call on real events gets no extra time for loading. A plugin loads in its `open` hook: see [Opening plugins](opening-plugins.md).
