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

A call on real events gets no extra time for loading. A plugin loads in its `open` hook: see [Opening plugins](../opening-plugins.md).

## Still open: live events wait for the hook

They wait up to 10 s, when a rule comes into force and after each takeover. `tests/known_bugs/test_323_events_wait_for_a_hook.py` shows it.

**An attempt that was undone** is commit `9e485c4d`. Every replica kept its plugins open in the worker that tries events. If that worker was in use, a second one opened them and took its place.
Its test passed, but a model that tested it found two faults:

- To choose the plugins, the node called each rule on its own loop, without the epoch's suspensions. A node that restarted under a suspended rule then hung for as long as the rule did.
  That is worse than the wait.
- Older epochs' plugins were left out, and each exchange of workers closed them. One late event held all live ones up for 5.8 s.

A next attempt must call plugins only in the sandbox, and keep those of the whole schedule. It would make every replica hold all their data.
