# Bug 105: a steady reader of 48 KiB/s is dropped as stalled

## Who found it

A model that tested polls, streams and tokens.

## How it showed

It could never finish a download.

## Cause

Progress was measured by what the kernel took. It takes up to 4 MiB, and asks for more only when a third has gone, which at that
pace is over the 15 s.

## Fix

Clients' sockets have `TCP_NOTSENT_LOWAT` at 128 KiB, so the kernel asks for more after 64 KiB. They inherit it from the listener,
also under TLS.

## Test

`tests/gateway/test_pipelines.py::test_a_slow_but_steady_reader_is_not_taken_for_a_stalled_one`, which failed before.

## Options and wrong guesses

Asking for the socket's queue with `SIOCOUTQ` would see progress too, but not through a relay.

## Cost

More wake-ups for a large answer to a slow reader. That was not timed.
