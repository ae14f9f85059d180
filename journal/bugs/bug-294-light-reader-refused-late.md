# Bug 294: a light reader got 429 after 8.8 s behind others' exports

## Who found it

A model that tested the fixes of serving and overload.

## How it showed

Behind five exports, one or two of an advertiser's only three reads were refused just before their turn. 0.3.0 served all.

## Cause

The last resort that bug 113 added refused any job but a client's first.

## Fix

It spares a client that has no more than three waiting, and no crowd.

## Test

`test_a_light_readers_few_jobs_wait_out_any_exports` in `tests/node/test_fair.py`.

## Options and wrong guesses

None.

## Cost

Such reads can wait over 10 s.
