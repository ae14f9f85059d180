# Bug 243: a replay that was activated as history-only lifted an older block

## Who found it

A model that tested money and rules.

## How it showed

A block was staged, and then an edit with a replay. The block was activated, which rightly barred the replay. After any further
epoch the replay could be activated as history-only, and it made the block's first minutes billable again. Its row showed only its
own change.

## Cause

The check of `based_on` was skipped whenever a newer epoch had been activated.

## Fix

`based_on` is compared with the last activated epoch before the replay's own number. Newer ones still don't count, since they keep
their minutes.

## Test

The last test of `tests/node/test_ordering.py`.

## Options and wrong guesses

The contract exempts an overtaken replay from this check, so showing the difference and going on was weighed. But the exemption is
for the epochs that overtook it, and an edit promises to keep each minute's other rules.

## Cost

Such a replay must be ordered again.
