# Bug 272: a dead partition delayed a sender's other advertisers by 12 s

## Who found it

A model that tested the clients.

## How it showed

With two of five nodes frozen, healthy advertisers' events took up to 12.7 s to count, and 1.6 s without events for the dead
partitions.

## Cause

Any 429 was taken for overload, after which a silent gateway gets 10 s before it is doubted. A dead partition gives them all the
time.

## Fix

A refusal that took over 2 s has waited for a leader, and no longer changes that patience. The tester's script then gave a median
of 0.55 s and a worst of 2.9 s, in one run.

## Test

The last test of `tests/client/test_watchdog.py`.

## Options and wrong guesses

A header that names the cause of a 429 would be surer, but the wait already tells.

## Cost

An overloaded gateway whose every 429 takes over 2 s is doubted sooner.
