# Bug 61: the feed skipped changes that expired, and windows that an accepted loss emptied

## Who found it

A model that tested the part "inputs", and one that tested "billing".

## How it showed

A follower held 10 clicks of a minute. Fifty late ones were billed, the minute expired, and the next run had no row, warning or
error. In the other case every copy of a block and its archive was given up: `/v1/counts` had no clicks, and the table kept 100.

## Cause

The feed keeps no log. It finds changes in spans and blocks, and both go when their minutes expire or their file is given up.

## Fix

The timeline keeps three small things. `revisions` is a staircase of (position, earliest minute changed), from which a pass learns
whether anything below the floor changed after its cursor; the last line then names the range under `expired`, once. `erased` has
the minutes of blocks that were given up, and `advertisers` who has sent within retention. A pass over erased minutes sends every
such advertiser's windows, most of them empty.

A lost list of emptied windows stopped the feed for good, as `accept-loss` refused it. It can be given up now, and its minutes are
erased ones.

## Test

`tests/changes/test_gone_windows.py`.

## Options and wrong guesses

A block's `version` looked like enough to date an expired change, but compaction raises it, so every follower would have heard
false alarms. A 410 after an accepted loss would have been simple, but it tells users to discard the only good copy of those
counts. Listing each block's advertisers in its `FileRef` would send no needless window, and would multiply the checkpoint.

The command exits with 0 when it names a range. An error that also moves the state was bug 181, and one that leaves it would never
end.

## Cost

Each step's record names its advertisers, and the checkpoint holds up to 50,000 names and 256 pairs of numbers. After an accepted
loss, windows that never had counts are sent. A named range may be wider than the change. An advertiser that has sent nothing
since the upgrade is not known. Not timed.
