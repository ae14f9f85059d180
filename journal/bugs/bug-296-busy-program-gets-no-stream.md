# Bug 296: a busy program got nothing from its stream

## Who found it

A model that tested the fixes of the clients.

## How it showed

Beside a task that computed in spells of 0.6 s, a stream gave no message in 20 s. 0.3.0 gave 23.

## Cause

The fix of bug 273 charged the first message with every stall since the stream began to connect, and began again when that came to
3 s.

## Fix

Only the stall that has just ended counts.

## Test

`test_a_program_that_is_busy_in_short_spells_gets_its_messages` in `tests/client/test_reader_order.py`.

## Options and wrong guesses

A program that stands still for over 3 s at every turn still gets no message.

## Cost

A first message that waited through several spells can state too low an age.
