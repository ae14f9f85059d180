# Bug 196: a reader goes back between calls that overlap

## Who found it

A model that tested the fixes of the clients and of `cluster wait`.

## How it showed

One task followed a reader's stream of six days, and another polled five times a second. All 40 messages were older than a poll
that had returned, and each took a new connection.

## Cause

The fix of bug 56 exempts the first message after catching up. It is as new as every answer from before it was asked for, but not
as a poll that ended meanwhile.

## Fix

None. It is open.

## Test

`tests/known_bugs/test_196_overlapping_reads_go_back.py`, expected to fail.

## Options and wrong guesses

Without the exemption, steady polls starve the stream. Left to try: a lock that polls and a catching-up stream share, and a repeat
of any poll that a message has passed. Polls would then wait for a whole range to load, and a busy stream could starve them.

## Cost

None.
