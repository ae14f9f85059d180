# Bug 370: status reported traffic that didn't exist

After an import of 4 million events and no other traffic, draining and undraining a node made status show 2,594 events/s.
The coordinator balances by the same figure.

## Cause

Every replica counted the events that it applied, but the count only decayed when it was read, and only leaders read it. A
follower that became the leader therefore reported everything that it had ever applied, divided by its age.

Two smaller errors were of the same kind. A replica that caught up took old events for new ones. And the moving average
kept a tail: by its formula, 50 s after a burst of 400,000 events/s it still showed 2,700.

## Fix

`partition/rate.py` counts the events of the last 5 s. An event must be that recent both by log time and by the monotonic
clock.

| Option | Why not |
|---|---|
| Decay the average on every write | It keeps the tail, and the error while catching up. |
| Log time alone | It stands still while a clock's jump is in doubt, so the rate would grow without bound. |
| Count only on the leader | Each handover would report zero for a while, and standbys pace their folds by this rate. |

`tests/simulator/test_rate.py` covers the takeover and both clocks.
