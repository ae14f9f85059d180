# Bug 108: a stream whose token ends is cut without a reason

## Who found it

A model that tested polls, streams and tokens.

## How it showed

At a revocation or expiry the connection was closed in mid-body, so a reader couldn't tell that from a failed gateway.

## Cause

The review of tokens treated streams like downloads, which must be cut so as not to look whole.

## Fix

A stream gets `event: error` with the 401 problem, and its last chunk. Downloads are still cut.

## Test

`tests/gateway/test_pipelines.py::test_a_stream_is_told_that_its_token_has_ended`, which failed before.
`tests/gateway/test_cluster.py` asserted the cut, and now asserts the event. The tester's script held three times in three.

## Options and wrong guesses

Sending an error had been part of the serving layer's `Stream`. It moved down to `Feed`, so that the HTTP server can use it.

## Cost

Messages that were queued for a slow reader before the revocation are still delivered.
