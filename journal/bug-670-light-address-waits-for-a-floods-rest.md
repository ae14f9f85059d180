# Bug 670: under TLS, a flood of handshakes delays other addresses too

**Status:** open. A model found it while tracing a failure of `tests/gateway/test_flood_of_handshakes.py`.

## How it showed

With two spinning processes on the nodes' core, that test failed 5 runs of 8.

## Cause

In overload, handshakes get a twentieth of the time. A slice of 50 ms for the flood is followed by a rest of a second, which a light address must
also wait out. We logged rests of up to 0.99 s while a light address waited. That may not be the whole cause.

## What was tried

Light addresses were allowed to use 0.25 s in advance while heavy ones wait. The test then failed 2 runs of 8, which were not traced.
A new test that the flood's patient clients still get turns failed too. The change was not kept.
