# Bug 187: a stream with a large top stood still for seconds

## Who found it

A model that tested the fixes of serving and of the gateway.

## How it showed

With 30,000 campaigns and `top=10000`, messages on a healthy cluster were up to 5.3 s old. With 0.3.0 the oldest was 1.1 s.

## Cause

The fix of bug 100 paced a large stream by the room that it took in the reply. For a top that includes 400 bytes a name, which
stands for work.

## Fix

It is paced by its bytes again. The tester's script then gave 1.1 s.

## Test

`test_a_large_top_is_paced_by_the_bytes_that_it_takes` in `tests/serving/test_bounds.py`, which failed before.

## Options and wrong guesses

One number for both purposes looked simpler. No test had a top that large.

## Cost

None against 0.3.0.
