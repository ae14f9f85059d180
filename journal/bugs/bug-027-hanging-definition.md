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

`identity` was fixed later, under a name of its own. It also meets the records of neighbouring minutes and epochs, so leaders,
recounts and replays try it on all within `dedup-window`, and no path calls it on others. Its exemptions name the minutes that they
may change. The fast path's tables outlive a change of exemptions, so they read them from the schedule for each batch.

## Test

`tests/node/test_hanging_definitions.py`: hangs, errors and crashes, for live, late and replayed events, through audits and
invoices. `tests/node/test_hanging_identities.py` does the same for `identity`, with neighbouring minutes, a restart and a
suspension. Three runs of the fuzzer of exact counts, of 150 s with faults and an identity that raises, found no wrong count.

## Options and wrong guesses

Rejecting such events at the leader would cover `identity` too, but it drops billable events, and does nothing for a replay over
events that are saved already. Counting the exempt events in a second pass changed which click the cap marks, so they are merged
in order instead. Knowing an exempt record only by its id would have counted a resend again after a
suspension, since the first copy is known by its identity. So it keeps the built-in verdict. A screened rule is still called without limits: a limit there would make replicas disagree.

## Cost

Under a plugin's definition every batch now goes through a worker before it is written, as under a custom rule. An identity adds
a second call, and a replay task tries it on `dedup-window` more at each end. Minutes with exemptions are searched for duplicates
twice. None of this was timed. No format changed.
