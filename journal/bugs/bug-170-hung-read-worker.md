# Bug 170: polls waited a minute behind a frozen worker

## Who found it

A model that tested the log, takeovers and ingest.

## How it showed

With the leader's `read` worker stopped, a poll with a cursor for an advertiser that wasn't cached was answered after 60 s.

## Cause

Replicas stood in only if the leader failed its check of leadership, which needs no worker. A worker is replaced after a minute.

## Fix

The reply to that check also says whether a worker that reads counts has a job and does nothing: for 0.2 s, or 2 s for `scan`.
Then replicas are asked too, for reads with a cursor and for every load of a cache.

## Test

`tests/serving/test_frozen_worker.py`.

## Options and wrong guesses

Asking replicas whenever a load is slow would triple the work under overload. Replacing an idle worker sooner would end each
read that waits for a slow bucket.

## Cost

While a worker waits for the bucket, slow reads go to all replicas, and one with a cursor may be answered as stale. A long read
without a cursor waited for the leader until [bug 770](bug-770-view-read-waits-for-paused-workers.md).
