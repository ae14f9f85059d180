# Bug 243: a replay that was activated as history-only lifted an older block

## Who found it

A model that tested money and rules.

## How it showed

A block was staged, and then an edit with a replay. The block was activated, which rightly barred the replay. After any further
epoch the replay could be activated as history-only, and it made the block's first minutes billable again. Its row showed only its
own change.

## Cause

The check of `based_on` was skipped whenever a newer epoch had been activated, and the replay's difference from past rules was
worked out only once.

## Fix

An order notes that it is to keep each minute's other rules. Such an order gets 409 if an epoch between its base and itself has
been activated. A whole rule set may still be activated, and `past_changes` is worked out again to name what it lifts.

## Test

`tests/node/test_overtaken_edits.py`, and the last test of `tests/node/test_ordering.py`.

## Options and wrong guesses

The first fix refused every such replay. A test of 0.3.0 failed, and was right: the contract exempts an overtaken replay. Only an
edit promises more. For edits that 0.3.0 staged, see [bug 321](bug-321-old-edit-lifts-a-block.md).

## Cost

Such an edit must be ordered again.
