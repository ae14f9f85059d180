# Bug 271: a cluster that a definition stopped under 0.3.0 stays stopped

## Who found it

A tester's model read it in the code, and the model that fixed epochs reproduced it.

## How it showed

Under 0.3.0, one click on which `clicker` hung, or returned a list, stopped all saving. After the upgrade the nodes hung or ended
in the same way.

## Cause

Events are tried before they are written, so folds take every logged event for tried.

## Fix

Open. Mending the plugin for that event and restarting freed both clusters within 10 s, with that click counted. No count or
invoice had the event yet, so that is safe.

## Test

`tests/known_bugs/test_271_untried_event_in_old_log.py`, expected to fail. A definition that begins to hang at a restart stands
in for the old log.

## Options and wrong guesses

Neither option was built. Falling back to the built-in version whenever counting meets an error doesn't cover hangs, holds no
invoice, and would turn a passing error into a wrong exact count. Trying the old log's tail first needs a leader that has no
fold, and a record for which every other fold and step waits: a new phase in every upgrade with plugins, for a cluster that was
down already.

## Cost

None.
