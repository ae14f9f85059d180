# Bug 177: a sender of a large body gets a broken pipe instead of 429

## Who found it

A model that tested the log, takeovers and ingest.

## How it showed

With no spare descriptor, a POST of 9 MB from `http.client` failed 20 times in 20.

## Cause

A refused connection was read once after half a second, and closed. That resets a client that is still sending, and it never reads
the answer.

## Fix

A refused client that has sent 32 KiB is drained every 0.2 s for as long as more comes, up to the limit of a body.

## Test

`tests/gateway/test_listener.py::test_a_client_that_sends_a_large_body_before_it_reads_gets_its_refusal`, which failed before.

## Options and wrong guesses

Watching each refused socket would cost a crowd of small requests two more system calls each.

## Cost

Such a socket stays open longer. They are still the first to go when descriptors run out.
