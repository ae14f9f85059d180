# Bug 288: A passing 401 during a rotation ended a sender

## Who found it

A model that fixed the clients, from a tester's lead.

## How it showed

One of four nodes was paused until it was `gone`, so `cluster wait --secret` went on without it. When it woke, it answered a token
of the next secret with 401, and the sender stopped for good (2 of 2). Without the pause, 9,198 of 9,198 events counted.

## Cause

The node answered the requests that had waited for it before it reread its secret files.

## Fix

A node that has not read them for 10 s answers an unknown signature with 503.

## Test

`tests/launch/test_paused_rotation.py`.

## Options and wrong guesses

Retrying every 401 in the sender would help no shipper, and hide a revoked token for longer.

## Cost

A wrong token gets 503 from a node that has just woken, or whose secret's disk hangs.
