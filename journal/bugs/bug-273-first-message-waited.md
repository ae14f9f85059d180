# Bug 273: a stream's first messages said fresh after waiting for a busy program

## Who found it

A model that tested the clients.

## How it showed

A program computed for 5 s just after it opened a stream. Its first three messages were 4 to 5 s old, and said `stale: false`.

## Cause

The fix of bug 157 measures each message's delay against the quickest so far, and so took the first to have had none.

## Fix

Until its first message, a stream measures how long the program's loop stands still, and counts that as the message's delay.

## Test

The last test of `tests/client/test_reader_order.py`.

## Options and wrong guesses

The time since the request bounds the delay too, but a long range takes seconds to begin, and would then never be fresh.

## Cost

After such a stall of under 3 s, that connection's ages can be too high by as much.
