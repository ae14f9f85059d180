# Bug 271: a cluster that a definition stopped under 0.3.0 stayed stopped

## Who found it

A tester's model read it in the code, and the model that fixed epochs reproduced it.

## How it showed

Under 0.3.0, one click on which `clicker` hung, or returned a list, stopped all saving. After the upgrade the nodes hung or ended in
the same way.

## Cause

Events are tried before they are written, so folds took every logged event for tried.

## Fix

Before a replica builds a fold under a plugin's definition, it tries the unarchived events that it inherited, in the sandbox. If any
fails, the leader logs `ExemptLogged`, and the others wait for that. The record applies only while the archive has not moved, so it
changes no exact count. It outdates every fold and step, and holds the invoices, also after an earlier `accept`. The trial is left
out once the log shows that a leader of this release has served.

## Test

`tests/node/test_failing_batches.py`, where a plugin that is blind in its trial stands in for the old release, and
`tests/timeline/test_exempting_logged_events.py`. Two clusters that 0.3.0 itself had stopped saved again 8 s (a list) and 26 s (a
hang) after the upgrade, while a reader polled, with the right counts.

## Options and wrong guesses

Falling back to the built-in version without a record would let the paths differ, and hold no invoice. Trying the tail at every
rebuild would slow each takeover by a cold replica, for good.

## Cost

One more kind of record. The first start after the upgrade is slower under a plugin's definition, by one pass over the log's tail.
