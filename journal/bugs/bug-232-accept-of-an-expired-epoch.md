# Bug 232: `kestrel replay accept` failed after it had worked

## Who found it

A model that tested the fixes of the feed and of epochs.

## How it showed

For an expired epoch it released the invoices, and then exited 1 with "has expired". `rollback` said that such an epoch was never
active.

## Cause

The command reads the epoch after each action, and since the fix of bug 32 that can give 410.

## Fix

After `accept`, 410 is reported as the state. The error of `rollback` names expiry too.

## Test

`tests/cli/test_accepting_expired_epochs.py`, with a stand-in for the gateway.

## Options and wrong guesses

The fixes of bugs 32 and 198 were each tested alone.

## Cost

None.
