# Bug 27: one event on which a plugin's definition hung stopped all saving

## Who found it

A model that tested the part "exact".

## How it showed

Ten seconds after one such event, none of eight other advertisers could save: each replica's fold ran the definition on its node's
loop.

## Cause

Only custom rules were tried in the sandbox before an event was written.

## Fix

A plugin's version is screened as a rule named `definition N`: its `blocked`, `shown` and `clicker`, on whole events. Raising
counts as a failure, since a definition has no verdict to fall back on. `counting/guarded.py` hands exempt events to the built-in
version that the plugin extends, so the lists, custom rules and cap still apply to them. They hold their invoices as other
unjudged events do. Logs of earlier releases have no `Screened` record for such epochs, so only a newer `Prepare` waits for one.

The first version tried it without its lists, which gave bugs 201 to 203.

`identity` is open. It is also called on records of neighbouring minutes and epochs, which an exemption doesn't reach, and on the
fast path's tables, which outlive a change of exemptions.

## Test

`tests/node/test_hanging_definitions.py`: hangs, errors and crashes, for live, late and replayed events, through audits and
invoices. `tests/known_bugs/test_027_hanging_definition.py` shows `identity`.

## Options and wrong guesses

Rejecting such events at the leader would cover `identity` too, but it drops billable events, and does nothing for a replay over
events that are saved already. Counting the exempt events in a second pass changed which click the cap marks, so they are merged
in order instead. A screened rule is still called without limits: a limit there would make replicas disagree.

## Cost

Under a plugin's definition every batch now goes through a worker before it is written, as under a custom rule. Not timed.
