# Bug 118: a large body waits twice as long for a leader

## Who found it

A model that tested the log, takeovers and ingest.

## How it showed

With no leader, bodies over 1 MiB were refused after up to 4.7 s, not 2.5.

## Cause

A body first waits up to 2.5 s for one of its partition's two places, and its first piece then waited another 2.5 s.

## Fix

The time that a body waited for a place, since its partition last took a piece, counts towards that piece's deadline.

## Test

`tests/gateway/test_order.py::test_large_bodies_wait_no_longer_for_a_leader_than_small_ones`, which failed before.

## Options and wrong guesses

Counting the whole wait would leave a piece no time behind other imports on a healthy partition, and it would come back
unconfirmed.

## Cost

None.
