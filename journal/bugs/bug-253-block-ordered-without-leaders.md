# Bug 253: a block that was ordered while no leader answered missed the open windows

## Who found it

A model that tested money and rules, and one that tested the core (bug 266).

## How it showed

With two of three nodes paused, an order got 202. When they came back after the minute's end, the epoch read `active`, and 100
blocked clicks of that minute were invoiced.

## Cause

The fix of bug 54 noted the open windows only if some leader named them.

## Fix

The gateway then works the first open minute out from its clock, which its peers' bound. That minute is no earlier than in any log
on that node, so a slow clock takes no block into history.

## Test

The first test of `tests/node/test_rules_through_outages.py`.

## Options and wrong guesses

Answering 503 is simpler, but an order can be what frees a cluster that has no leaders. Storing the time, for each leader to work
out, gave bug 286. A gateway without a replica has only clocks and the present lateness to go by.

## Cost

None.
