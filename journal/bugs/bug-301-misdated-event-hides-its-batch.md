# Bug 301: a misdated event hid the live events of its batch from the check of the clocks

## Who found it

A model that tested the fixes of the clients.

## How it showed

Nodes on SQLite restarted three hours ahead. Each batch had twenty right events and one that was eight hours ahead, and 169 future
minutes turned exact.

## Cause

Only a batch's latest time was heard, and the fix of bug 281 dropped that one.

## Fix

The latest time that some clock allows is heard.

## Test

`tests/simulator/test_clocks.py`.

## Options and wrong guesses

Hearing the earliest time instead would let one late event hide the batch.

## Cost

Such a batch is unpacked once more, only while a leap is in question.
