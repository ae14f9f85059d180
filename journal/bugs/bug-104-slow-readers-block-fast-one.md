# Bug 104: slow readers freeze the same advertiser's fast one

## Who found it

A model that tested polls, streams and tokens.

## How it showed

Five slow readers of a large stream held up a fast one for 28 s.

## Cause

No large message was begun for an advertiser while its readers had 128 MiB unread. That paces a crowd, so that the gateway's limit
on unsent bytes doesn't drop them all. It also made everyone wait for the slowest.

## Fix

For an open stream, only messages that were begun in the last half second count. A slow reader gets nothing more until it has
caught up, so it holds one message at most. First messages still wait for the whole backlog.

## Test

`tests/serving/test_bounds.py::test_slow_readers_hold_up_no_open_stream_of_their_advertiser`, which failed before.

## Options and wrong guesses

Without any pacing, a thousand streams that share one message of 13 MB would count as 13 GB unsent, and be dropped.

## Cost

If very many open streams turn slow at once, the gateway's limit of 512 MiB may now drop the slowest. A new stream of that
advertiser still waits behind slow ones.
