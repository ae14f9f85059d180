# Bug 200: a dead partition's refusals hold a sender's fresh events

## Who found it

A model that tested the fixes of the clients and of `cluster wait`.

## How it showed

With 100 events a second for a dead partition, a healthy advertiser's events waited up to 1.4 s in the sender, against 0.1 s.

## Cause

A fresh request that was wholly refused backed off in its slot, and soon all four did.

## Fix

The refused advertisers back off instead of the slot: meanwhile their fresh events go to the retries unsent, and the others are sent.
Only a request that is wholly refused during such a rest sleeps in its slot, since that suggests overload.

## Test

`tests/client/test_resting.py`, with one and four slots. It failed before.

## Options and wrong guesses

The sleep is also how a sender yields to overload, so it can't just go. An answer doesn't say whether overload or a dead partition is
the cause, nor which advertisers share a partition. So four requests in one rest that each hold only advertisers who were never
refused before, and are wholly refused, still fill the slots until that backoff ends.

## Cost

An overloaded cluster gets one more request from a sender in each backoff. While refusals last, each event's advertiser is parsed.
