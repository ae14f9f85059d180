# Bug 336: reads got 401 from a gateway that had slept through the start of a rotation

## Who found it

A model that tested the clients.

## How it showed

Just after the gateway resumed, 8 to 16 of 248 reads with a token of the next secret got 401, which a client takes as final.

## Cause

The fix of bug 288 makes a node answer 503 until it has read its secrets again. Its serving processes didn't know of that, and
were briefed with the old ones.

## Fix

The briefing says whether the secrets are old.

## Test

`tests/launch/test_paused_rotation.py`.

## Options and wrong guesses

Holding the briefing back would also hold back revocations.

## Cost

None.
