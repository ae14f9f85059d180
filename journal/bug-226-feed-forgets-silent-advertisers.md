# Bug 226: the feed skips emptied windows of advertisers that have been silent since the upgrade

## Who found it

A model that tested the fixes of the feed and of epochs.

## How it showed

After an upgrade and an accepted loss, a follower kept the counts of an advertiser that had sent nothing under 0.4.0.

## Cause

The fix of bug 61 learns advertisers from new steps only.

## Fix

Advertisers with rates count as known. For the others it is open.

## Test

`tests/changes/test_gone_windows.py`, and `tests/known_bugs/test_226_feed_forgets_silent_advertisers.py`.

## Options and wrong guesses

Left to try: a leader lists the advertisers of its blocks once after the upgrade, while they can be read.

## Cost

None.
