# Bug 170: polls wait a minute behind a frozen worker

## Who found it

A model that tested the log, takeovers and ingest.

## How it showed

With the leader's `read` worker stopped, a poll with a cursor for an advertiser that wasn't cached was answered after 60 s.

## Cause

Replicas stand in only if the leader fails its check of leadership, which needs no worker. A worker is replaced after a minute,
whatever its lane.

## Fix

None has been tried. It is open.

## Test

`tests/known_bugs/test_170_hung_read_worker.py`, expected to fail.

## Options and wrong guesses

The fix of bug 106 doesn't reach it, since the leader is not in doubt. Asking replicas whenever a load is slow would triple the
work under overload. A worker that uses no CPU at all could be replaced much sooner.

## Cost

None.
