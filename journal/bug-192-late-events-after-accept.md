# Bug 192: late events that pass a suspended rule are invoiced after an acceptance

## Who found it

A model that tested the fixes of the log and of epochs.

## How it showed

A rule was suspended, and an operator accepted 61 clicks. Then 1,000 late clicks that the rule would catch arrived for that
minute, and the invoice was issued for all 1,061 without a 409.

## Cause

`find` in `timeline/unjudged.py` clips a suspension to the minutes that were not yet exact at the acceptance, whatever amendments
came later.

## Fix

None. It is open.

## Test

`tests/known_bugs/test_192_late_events_after_accept.py`, expected to fail.

## Options and wrong guesses

On paper: hold the minutes of every block that is newer than the acceptance. Blocks aren't per advertiser, so steady late traffic
would make `accept` useless. Left to try: the leader reports late events under a suspension by advertiser, as it does those on
which a rule raised.

## Cost

None.
