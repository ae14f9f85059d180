# Bug 353: a gateway that started with a wrong clock still went by it

## Who found it

A model that tested the fixes of clocks, reads and retention.

## How it showed

Reads with a valid token got 401 for 0.1 s after each restart. With another node down, all requests did.

## Cause

Serving processes heard the first bounds only with their next briefing. And one peer gives no bounds, since either clock may be
the wrong one.

## Fix

They are briefed before the gateway listens.

A gateway that had heard fewer than two other machines still went by its own clock. Now it takes two clocks to say whether a token
has expired. If a lone peer's clock gives another verdict, or no peer has answered yet, the request gets 503, which clients retry
elsewhere. Such a gateway issues no token with an expiry either. Tokens without one are not affected.

## Test

`tests/gateway/test_expiry_by_peers.py`, with the clock ahead and behind.

## Options and wrong guesses

Refusing every token with an expiry until two peers have answered would stop them whenever a node restarts beside one that is down.
Turning only the 401 into a 503 would have left the other half: a slow clock that accepts an expired token.

## Cost

A gateway that has reached no other machine since its start answers 503 to tokens with an expiry. A cluster on a single machine has no
second clock, and goes by its own.
