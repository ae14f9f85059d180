# Bug 255: a reader's stream was silent while an overtaken poll asked again

## Who found it

A model that read the fix of bug 196.

## How it showed

With a gateway that held the poll's second request, the stream gave nothing for 20 s, not even a stale message.

## Cause

The poll keeps the reader's lock for up to its whole timeout, and the stream waited for that lock without one.

## Fix

After 2 s the stream gives a stale message, and begins again.

## Test

`test_a_stream_says_that_it_is_stale_while_a_poll_that_it_has_passed_hangs` in `tests/client/test_reader_overlaps.py`.

## Options and wrong guesses

A timeout alone would reconnect in silence. Giving the message anyway would pass a slow poll again and again.

## Cost

A reconnection each time.
