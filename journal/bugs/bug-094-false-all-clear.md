# Bug 94: the operators' page gave a false all-clear

## Who found it

A model that tested the web pages.

## How it showed

With the gateway that had rejected 3,000 events down, the card said that nothing had been rejected in 7 days. The alarm didn't
return with the gateway.

## Cause

An empty list was worded as if all gateways had answered. The last five minutes came from counters that start at zero.

## Fix

The card says for how many gateways it doesn't know. After a restart, the samples of the last five minutes count towards the
alarm.

## Test

`tests/dashboard/test_nothing_denied.py`. It was expected to fail before.

## Options and wrong guesses

Saving the counters would give the exact figure, at the price of a new format. The samples give a lower bound. Keeping a dead
gateway's last answer in the page would not help one that is opened later.

## Cost

For five minutes after a restart, the share of rejected events can read too high, as the earlier saved ones are unknown.
