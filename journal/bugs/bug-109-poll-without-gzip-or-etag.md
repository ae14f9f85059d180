# Bug 109: ordinary polls got neither gzip nor an `ETag`

## Who found it

A model that tested the part "serving".

## How it showed

A poll of an hour with 40 campaigns a minute got no gzip, and one with 500 no `ETag` either.

## Cause

The cache compressed only the answers that it kept, of up to 128 KiB. Larger advertisers' polls go to a replica, and that path
added neither.

## Fix

The cache compresses up to 2 MiB, and passes longer answers to a replica. That path now gives polls the same tag, which the
worker works out as it writes, answers 304, and compresses piece by piece.

## Test

`tests/serving/test_large_polls.py`, with a size for each path.

## Options and wrong guesses

Compressing any size from the cache would hold up the process's other readers. It still does so for a stale answer, for which no
replica may be in reach.

## Cost

Readers that ask for gzip make a gateway compress each answer over 128 KiB anew. A 304 from a replica saves the transfer, but
not the worker's time. Neither was measured.
