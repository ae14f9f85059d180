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

## Since 0.6.0

**What remained.** Live events waited for that hook, up to 10 s, when a rule came into force and after each takeover. The worker that
tries them opened a plugin only when the first event needed it.

**Fix.** Every node with a replica keeps the plugins of its epochs, and of the newest order, open in that worker. If the worker is in use,
a second process opens them, and then takes its place. A leader logs `Prepare` only afterwards.

**Rejected.** Opening ahead in the same worker only moves the wait, since the events under the old rules queue behind it.

**Cost.** Each replica holds the plugin's data, twice during a change. New rules come into force later, by the hooks of the old and
the new plugins. With a plugin's definition, hooks run twice, so that each further child inherits the data. None of this was measured.

**What is left.** Events still wait on a node or worker that has just started. A home doesn't wait for its stripes' nodes, which begin at the
same order, so a stripe's events wait for as long as its node is slower.

**Test.** `test_no_event_waits_for_an_open_hook_under_new_rules_or_after_a_takeover` in `tests/node/test_slowly_loading_rules.py`.
