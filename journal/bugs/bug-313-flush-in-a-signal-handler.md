# Bug 313: `flush` or `close` in a signal handler hung

## Who found it

A model that tested the clients and connectors.

## How it showed

A program put events to a disk queue, and flushed in its handler of SIGTERM. 13 of 20 never ended. None did under 0.3.0.

## Cause

Since the fix of bug 124, `put` synced on its caller's thread, under a lock. Python ran the handler on that thread, which then
waited for the same lock.

## Fix

The main thread hands such a `put` to another (`client/deputy.py`), and holds no lock while it waits. None of the tester's 30
programs hung.

`offer`, `stats` and a `put` without a queue hold a lock for a moment, as in 0.3.0. A handler that has interrupted one of them
there gets an error after a second, which unwinds that call.

## Test

`tests/client/test_signal_handlers.py`.

## Options and wrong guesses

Running `put` on the client's loop would hang a program that holds a lock of its own both around `put` and in `on_rejected`. A
thread pool has locks of its own that the main thread takes. Handing over every `offer` would break its promise not to wait.

## Cost

One more thread for each blocking client.
