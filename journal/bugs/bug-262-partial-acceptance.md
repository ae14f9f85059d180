# Bug 262: a refused acceptance had accepted in some partitions

## Who found it

A tester's model read it in the code, and the model that fixed epochs reproduced it.

## How it showed

One partition had switched, and another still replayed. `replay accept` got 409, and yet the first partition's invoice billed its
unjudged clicks.

## Cause

Each leader decided by itself.

## Fix

All leaders are asked first. If one fails in the second step, the answer is 503, and says that some may have accepted.

## Test

`tests/billing/test_accepting_unjudged.py`

## Options and wrong guesses

An acceptance can't be taken back, since an invoice may follow at once.

## Cost

One more call to each leader.
