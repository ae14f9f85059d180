# Bug 188: a reader of 12 KiB/s was dropped under TLS

## Who found it

A model that tested the fixes of serving and of the gateway.

## How it showed

Six of six steady downloads were cut as stalled. At 16 KiB/s they held.

## Cause

The rest of bug 105. Progress showed only when the server could write again, which needs three quarters of the relay's socket pair
to be empty.

## Fix

What the kernel still holds counts as unsent, so each read by the relay is progress.

Only partly: the tester's script then still lost one download of three, in one run. My guess is the reader's own window.
`tests/known_bugs/test_188_very_slow_reader_dropped.py` shows that much without TLS. A longer limit is what is left to try.

## Test

`test_what_a_relay_takes_counts_although_the_kernel_has_no_room_for_more_yet` in `tests/gateway/test_pipelines.py`.

## Options and wrong guesses

A smaller buffer for the pair would slow every download. Some least speed remains in any case: TCP opens a reader's window in
steps, and until then it has taken nothing that a server can see.

## Cost

One system call in each review of a connection that has unsent bytes.
