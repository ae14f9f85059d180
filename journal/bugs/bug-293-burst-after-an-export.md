# Bug 293: an idle cluster refused a burst of reads after another advertiser's export

## Who found it

A model that tested the fixes of serving and overload.

## How it showed

Eight seconds after an export had ended, 18 of 20 reads of 14 ms got 429. 0.3.0 served all.

## Cause

The work on bug 113 judged a crowd by the average of everybody's turns again, as before bug 233, and that never decayed.

## Fix

The average is forgotten once the worker has been idle for a second.

## Test

`test_a_burst_is_not_judged_by_an_export_that_ended_long_ago` in `tests/node/test_fair.py`.

## Options and wrong guesses

Using the average only while others wait would still judge a newcomer's own jobs by it.

## Cost

A flood that begins on an idle worker is judged only after its first turn.

[Bug 338](bug-338-burst-on-a-worker-in-use.md) has since replaced this rule.
