# Bug 231: An activated replay loses its minutes to a cut of retention

## Who found it

A model that tested the fixes of the feed and of epochs.

## How it showed

A replay previewed at -10.00 was paused and activated. Late events came, and retention was cut with `--accept-loss`. It turned
`active`, and the invoice said 15.00, not 5.00. Slow pacing stood in for a large round of catching up.

## Cause

The fix of bug 48 reads `forgone_until` only at activation. The switch ignores it, and a cut doesn't wait for the round.

## Fix

Open.

## Test

`tests/known_bugs/test_231_activated_then_cut.py`, expected to fail. It needs a race.

## Options and wrong guesses

No fix was tried, for lack of time. The cut could wait for an activated replay that is catching up, or be refused beside one. The
test of bug 48 had been changed to accept either side of this race, which hid it; the tester who judged that change found this.

## Cost

None.
