# Bug 349: old copies of folders still looked sound in two cases

## Who found it

A model that tested the fixes of restores and copied folders.

## How it showed

Copies from a time when etcd was down were written over the folders with `cp -a`. One of two saved events vanished, with no alarm.
So it did with copies in new folders and `--recover-metadata`.

## Cause

The fix of bug 12 goes by the birth of `identity`, which a file keeps when it is overwritten. And a recovery replaces the
incarnations in a route, with the places that they begin with.

## Fix

**Open.** It was found too late to try a fix. Left to try, for the second case: to keep those places. The guarantees had claimed
too much, and are corrected.

## Test

`tests/known_bugs/test_349_copies_put_back_in_place.py`, expected to fail.

## Options and wrong guesses

None yet.

## Cost

None.
