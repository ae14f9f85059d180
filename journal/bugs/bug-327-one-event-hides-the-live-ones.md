# Bug 327: one misdated event hid all live events from the check of the clocks

## Who found it

A model that tested the core.

## How it showed

Nodes on SQLite restarted three hours ahead. Live events had the right time, but for one that was an hour ahead. After 10 s the
leap was followed, and 169 future minutes turned exact.

## Cause

The check followed only the latest time that it had heard. The fixes of bugs 281 and 301 dropped times beyond the wrong clocks,
but none between those and the right time.

## Fix

The latest time is kept for each band of 3 s, and a pace is carried on from the bands of the minute before. Of each batch, the
ends of the eight latest runs of close times are heard, since a refused event is resent with the new ones.

## Test

`tests/simulator/test_clocks.py`, with such events sent once and resent, and with a hundred senders that resend a backlog.

## Options and wrong guesses

Weighed on paper: bands of the offset between an event and its arrival would take any crowd of resent batches for a clock, for as
long as they came. Peeling off a latest time that stands still takes 2 s for each, and the gap is believed after 10. Hearing every
time of a batch would take one sender's consecutive batches for a clock.

## Cost

After real downtime, many resent batches can look like a clock by chance, the first time that each arrives. If no live event
comes, saving then resumes later (bug 352).
