# Bug 332: without a leader, one reader's cursor held up or failed the others'

## Who found it

A model that tested the core.

## How it showed

A gateway lost its link to the leader. While others opened streams with `after=0`, a stream with a newer cursor got 503, 14 times
in 30, though a replica in reach had it. And one dashboard with a cursor that no replica in reach had made others wait 2 to 3 s.

## Cause

A channel asked the replicas for one cursor at a time, the lowest, and waited up to 3 s for that. Any replica's answer then began
every stream, also one that it had not reached.

## Fix

A channel asks at once for its cache's position and for the lowest cursor beyond that. A stream waits until an answer reaches its
cursor. Answers can now overtake each other, so one from behind the cache is dropped. It would otherwise pass for a log that has
lost records.

## Test

`tests/serving/test_without_quorum.py`. Both of the tester's scripts hold.

## Options and wrong guesses

Replacing the one request whenever a lower cursor came failed: a steady flow of `after=0` starved the newer cursor, and 27 streams
of 30 got 503 after 6 s.

## Cost

Up to twice the requests to replicas while there is no leader.
