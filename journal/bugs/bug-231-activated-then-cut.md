# Bug 231: An activated replay loses its minutes to a cut of retention

## Who found it

A model that tested the fixes of the feed and of epochs.

## How it showed

A replay previewed at -10.00 was paused and activated. Late events came, and retention was cut with `--accept-loss`. It turned
`active`, and the invoice said 15.00, not 5.00. Slow pacing stood in for a large round of catching up.

## Cause

The fix of bug 48 reads `forgone_until` only at activation. The switch ignores it, and a cut doesn't wait for the round.

## Fix

A cut leaves a replay's minutes until it has staged every record of them (`epochs/retention.py`). That holds for one that is
activated, also in its first round or before a leader has begun it, and for one that is staged, since it may be activated at any
moment. Those rounds start at once, even under a pause. An activated replay's blocks also need their second copy first.

The wait ends with the hold that any replay has on retention, so one that never gets on can't keep addresses for ever. After that,
or if a lost file takes such minutes, an activated replay still goes on with the rest.

## Test

`tests/billing/test_overtaken_replay.py`. It replaces a test that accepted either side of the race: a plugin now holds the
replay's tasks, and each side has its own case.

## Options and wrong guesses

Refusing the cut at the gateway races with activations. Refusing the switch leaves an activated replay unable to end. Waiting for
the switch, and not only for the round, would make a cut wait for an operator to resume.

## Cost

In a partition with rates, a cut takes as long as that round. It then answers with `held_back`, and status names the epoch.
Around an archive that was given up, it waits until the replay has switched or is cancelled. No format changed.
