# Bug 106: without a quorum, polls with a cursor are slow or fail

## Who found it

Two models: one that tested polls, streams and tokens, and one that tested the log.

## How it showed

With two of three nodes dead, polls with a cursor took up to 7 s, or got 503 from a node that held a replica.

## Cause

A poll may need two fetches and a load, and each first waited 0.65 s to learn again that the leader was gone. And the replica is
usually a few records behind the serving process's cache, since it hears of a commit after the leader's readers do. It then
refused every fetch, and only two overdue polls in each review were passed on.

## Fix

A process remembers that its checks of a leader have failed for 0.4 s without a break, and then asks replicas at once. While that
lasts, a poll with a cursor that has waited 0.4 s is answered from the cache if it can be. Otherwise it goes to a second channel
with an empty cache, which the replica can fill.

## Test

`tests/serving/test_without_quorum.py`, on a virtual clock, with the cache empty, level with the replica and ahead of it. The
first and last failed before. The test on a cluster there checks only that all are answered, since its times depend on the
machine.

## Options and wrong guesses

Dropping the cache when the replica is behind is simpler, but fails every open dashboard, whose cursor only that cache has
reached. My first version took 1.03 s: the second channel's second fetch waited out its own 0.25 s.

## Cost

For a moment after a leader returns, a poll with a cursor may get a stale answer where a fresh one was to be had.
