# Bug 290: after any change of settings, a block that a node without replicas took in an outage missed the open windows

## Who found it

A model that tested the fix of bug 286.

## How it showed

Retention had once been raised. With all stores paused, such a node confirmed a block, and 100 blocked clicks of a window that was
still open were invoiced.

## Cause

A raise of lateness reopens no window, so the clock alone can't say which are open. For lack of a log, that fix took the present
minute.

## Fix

A change of settings records how far windows had closed when it was made. The first open minute is the later of that and what the
clock gives.

## Test

`test_an_order_that_no_leader_answers_reaches_no_closed_window` in `tests/simulator/test_activation.py`.

## Options and wrong guesses

Refusing such an order was weighed again, and rejected as under bug 253. The tester named this fix.

## Cost

One more number in a change of settings.
