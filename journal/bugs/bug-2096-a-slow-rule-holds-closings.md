# Bug 2096: a slow Python rule held back closings

**Fixed.** Found by a model that wrote none of the code.

## How it showed

A rule that stayed within its allowance kept a closed minute provisional for 30 to 40 s, in two ways: when it was ordered for a spread partition, and when its replay switched beside an import.

## Cause

A closing counted its stripes' minutes in the `recount` lane, behind the new rule's trial of all open windows.
A replay's last round holds the slow path. It was bounded by positions and not by time, and ran in the `step` lane, where it held the node's other partitions too.

## Fix

Closings have a lane of their own, `closing`. Under a plugin, a last round that has any records runs in the `recount` lane, and is given up after 5 s.
The slow path then goes on, and the replay tries again after another round. The recount of missed windows had the same flaw, and shares the fix in `epochs/last_round.py`.

I first wanted to bound the round by the rule's allowance instead. That is about 15,000 records, so a fast rule would never switch beside a busy partition's late events.
Stopping the job was no choice either: it may be halfway through a message to its sandbox.

## Cost

A node may run one more worker process. `CountShares` has a further field, which 0.7.0 ignores. A round that is given up runs on, and its work is done again.

## Tests

`tests/simulator/test_slow_recounts.py` lets each lane take one job at a time. Its first two tests fail without the fix. The third fails if a round that was given up leaves counts behind.

## What remains

A replay that is slower than an import switches only when that has ended. Until then each attempt holds closings for up to 5 s. A rule that is in force must still judge each window before it is exact.
