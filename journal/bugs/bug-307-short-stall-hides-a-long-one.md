# Bug 307: messages that had waited 4 s said fresh, if a short stall followed

## Who found it

A model that tested the clients and connectors.

## How it showed

A program opened a stream, blocked for 4 s, and then for 0.3 s at a time. Its first three messages were over 4 s old, and said
`stale: false`.

## Cause

The fix of bug 296 charged the first message only with the last stall.

## Fix

Its wait lies between the last stall and the sum of all since the request began. The difference between the client's clock and
the message's time of sending says where. If that is negative, the clocks disagree, and the sum counts. In the tester's 12
timings, the first message was stale, and its age within 0.2 s of the true one.

## Test

`test_a_first_message_is_charged_all_the_stalls_that_it_may_have_met` in `tests/client/test_reader_order.py`.

## Options and wrong guesses

The sum alone would make every message stale for a program that is busy in short spells, since connecting takes it many. The
clock alone may be wrong by any amount.

## Cost

A client's clock that is ahead can make such a first message stale. One that is behind by less than the wait lowers the age by
as much, but never below the last stall.
