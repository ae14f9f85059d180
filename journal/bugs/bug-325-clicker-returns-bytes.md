# Bug 325: a `clicker` that returned bytes broke audits

## Who found it

The model that tested rules, epochs and plugins. The model that fixed them reproduced it at the same time, as bug 319.

## How it showed

`clicker` returned digests. Counts and invoices were right, but audits and verifying gave 500.

## Cause

Counting compares bytes, and the audit decoded them as UTF-8.

## Fix

The audit compares bytes too.

## Test

`test_a_clicker_may_be_any_bytes` in `tests/node/test_failing_batches.py`.

## Options and wrong guesses

It was also suspected that `position()` differs between trial and counting. It does, since an event has none before it is written.
It is not among the fields that a plugin may read, so nothing was changed.

## Cost

None.
