# Bug 358: a rule that caches its verdicts passed any slow event as loading

## Who found it

The model that tested the latest fixes of plugins.

## How it showed

Such events were never exempted, and other senders' events waited 50 s.

## Cause

The fix of bug 323 took a call that was quick when repeated for one that loads data, and set no bound on those.

## Fix

Partly. All time for loading counts against the 8 s of an hour, or of a minute for a definition, also if it helps.
That did not end the outage: on a busy machine, with events of 5.5 s, another sender still waited 103 s in one run. Why was not traced.

## Test

`test_slow_events_do_not_pass_as_loading_for_ever_if_their_verdicts_are_cached` in `tests/counting/test_sandbox.py`.
What remains is in `tests/known_bugs/test_358_cached_slow_events.py`.

## Options and wrong guesses

Undoing the fix of bug 323 would exempt sound events of every rule that loads data late.

## Cost

Slow events still pass until that time is used. A rule that loads for longer in all has further slow calls fail.
