# Bug 334: a cut of retention took the minutes to which a block still owed a recount

## Who found it

A model that tested the operator's tools.

## How it showed

A replay was staged and left. A block was ordered, and the nodes crashed, so windows closed before it was in force. Its recount
waited behind the staged replay. Ten days later retention was cut. The block read `active`, and the invoice said 1000.00, not
800.00.

## Cause

The fix of bug 231 made a cut wait for orders with a `replay_from`. An owed recount has none.

## Fix

`first_owed` in `epochs/catching_up.py` gives the earliest such minute, also of an epoch that is not yet in force. A cut waits for
it, and status names the replay that is in its way. Plain expiry waits too, since it could otherwise leap ahead between the end of
that replay and the start of the recount. Both waits end with the hold that any replay has.

## Test

`tests/billing/test_overtaken_replay.py`. The tester's script holds.

## Options and wrong guesses

A cut waits for other replays only until they have staged their minutes. That would not do here: an owed recount is dropped once
all its minutes are below the floor, so the cut waits until it has switched. The test's first form restarted five days ahead, and
owed nothing, because rules come into force while such a gap is doubted.

## Cost

In a partition with rates, a cut can wait up to seven days for a staged replay that nobody ends.
