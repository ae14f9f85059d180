# Bug 200: a dead partition's refusals hold a sender's fresh events

## Who found it

A model that tested the fixes of the clients and of `cluster wait`.

## How it showed

With 100 events a second for a dead partition, a healthy advertiser's events waited up to 1.4 s in the sender, against 0.1 s.

## Cause

Suspected: a fresh request that is wholly refused backs off in its slot (`_try` in `client/sender.py`), and soon all four do.

## Fix

None. It is open.

## Test

`tests/known_bugs/test_200_refusals_hold_fresh_events.py`, expected to fail.

## Options and wrong guesses

That sleep is also how a sender yields to overload, so it can't just go. Left to try: sorting fresh events by advertiser before
they are sent, once one has been refused.

## Cost

None.
