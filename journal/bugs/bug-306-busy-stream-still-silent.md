# Bug 306: a busy program's stream stayed silent

## Who found it

A model that tested the clients and connectors.

## How it showed

Beside a task that computed in slices of 1 s, a stream gave nothing in 45 s. 0.3.0 gave about 50 messages.

## Cause

Since the fix of bug 273, a first message that had waited 3 s was dropped, and the next connection's waited as long.

## Fix

A connection's first message is never dropped. If it is too old, it is marked stale. The tester's program got 8 messages in 45
s, and 5 with slices of 1.2 s.

## Test

`test_a_first_message_that_waited_for_a_busy_program_is_not_called_fresh` in `tests/client/test_reader_order.py`, which now
expects that message as stale, with its age, in place of a new connection's.

## Options and wrong guesses

The fix of bug 296 lowered the estimate of the wait, which only moved the limit, and caused bug 307.

## Cost

Such a program gets few messages, and they are stale, since it connects anew for each that is too old.
