# Bug 254: a breakdown by advertiser gave counts that were too low as exact

## Who found it

A model that tested money and rules.

## How it showed

After a block and its archive were given up, `by=advertiser` said "No events in this range. Exact" of 50 saved clicks.

## Cause

That breakdown reads blocks and not raw records, so the check for lost records didn't apply, and the fix of bug 47 had not reached
it.

## Fix

Every breakdown of a range with incomplete minutes gets 410, and names them.

## Test

`tests/breakdown/test_accepted_loss.py`.

## Options and wrong guesses

A mark, as on windows, would need a place in the JSON, the CSV, the command and two cards, and a breakdown promises never to be
partial.

## Cost

The operators' Traffic card shows that error for a range that holds such minutes.
