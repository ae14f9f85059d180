# Bug 298: padded ids of many advertisers are sent slowly

## Who found it

A model that tested the fixes of the clients.

## How it showed

30,000 rows of 3,000 advertisers took 71 s on a busy machine, and 3 s under 0.3.0. The counts were right.

## Cause

The fix of bug 77 reads each advertiser's log, one after another. That of bug 277 only joined one advertiser's minutes.

## Fix

Open. Bug 77 billed twice, so its fix stays.

## Test

`tests/known_bugs/test_298_padded_ids_of_many_advertisers.py`, expected to fail.

## Options and wrong guesses

No fix was tried, for lack of time. The reads could run side by side, or one request could ask about many advertisers.

## Cost

None.
