# Bug 280: the feed said nothing of a block that was lost before the upgrade

## Who found it

A model that tested the fix of bug 226.

## How it showed

A block and its archive were lost under 0.3.0, and given up under 0.4.0. The follower kept 100 clicks that `/v1/counts` no longer
had, and was not told.

## Cause

The only record of that advertiser's name was the block, and nothing remembered that names were missing.

## Fix

Minutes that are erased before the leader has listed its advertisers are named under `expired` in the feed's last line, which
already says that a table may be out of date there.

## Test

The last test of `tests/changes/test_gone_windows.py`.

## Options and wrong guesses

The windows themselves can't be sent, as no byte in the cluster has the name. A 410 would have the follower discard the only copy
of those counts.

## Cost

None.
