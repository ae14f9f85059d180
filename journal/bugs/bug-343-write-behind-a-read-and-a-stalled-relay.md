# Bug 343: under TLS, a write behind a long read undid a confirmed one

## Who found it

A model that tested the last fixes of the part "overload".

## How it showed

A price without `If-Version` was pipelined behind a read of 3.6 s. The TLS relay was paused, the client closed, and a correction was
confirmed at another gateway. The old price then landed, in three trials of three.

## Cause

Since the fix of [bug 295](bug-295-write-behind-a-long-read.md), only stalls and a client's close void a waiting write. The server knows
nothing of a relay's stall, and a relay that stands still passes no close on.

## Fix

Behind a relay, a write without `If-Version` that the gateway has had in hand for 0.5 s gets 503, as if its client had left. The tester's
script then kept the correction in three trials of three.

That rule and its cost went with the relay processes: [the node now sees the client's own socket](../tls-in-the-node.md).

## Test

The TLS test of `tests/gateway/test_pipelined_writes.py`. That file's older test failed now and then, because a node that finds itself cut
off closes the connection with the read's answer. Its nodes now give no such advice, and its assertions are unchanged.

## Options and wrong guesses

Counting the whole wait as a stall would have left waits of 0.5 to 2 s, and refused writes that a version makes safe. It was not run.

## Cost

Under TLS, a write without a version gets 503 behind a read of 0.5 s, though its client still waits. Nothing is changed, and it can be sent again.
