# Bug 286: a block that was ordered in an outage reached into history once lateness was raised

## Who found it

A model that tested the fix of bug 253.

## How it showed

After `cluster set --lateness 2h` and a restart, that epoch began two hours earlier, and the next invoice credited 100.00.

## Cause

The order held the time of its activation, and each new leader turned that into a minute with the lateness of the day.

## Fix

The order holds the minute. Working it out after a raise of lateness took another try: bugs 290 and 291.

## Test

The first test of `tests/node/test_rules_through_outages.py`.

## Options and wrong guesses

The time was stored on the wrong guess that a gateway can't learn the lateness in force. It has it from the metadata store.

## Cost

None.
