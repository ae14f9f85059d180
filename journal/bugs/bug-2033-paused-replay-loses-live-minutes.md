# Bug 2033: minutes that had closed under a later epoch got the old rules

## Who found it

A model that wrote none of the code.

## How it showed

With an activated and paused replay, a minute that had been billed 0.00 was billed 500.00. A later epoch of 0.3.0 applied only from the restore on.

## Cause

Only its replay recounts the windows that closed under such an epoch, and confirming accepted a paused one. An order of 0.3.0 doesn't record where it began.

## Fix

Confirming is refused while an activated epoch is paused, and says how to resume it. The restore names both kinds of order.

Recording the first open minute for replays too would not mend orders that 0.7.0 wrote, and a partition can't recount some minutes under an epoch beside that epoch's own replay.

## What it cost

After a restore or a held loss, a paused replay must finish before invoices are issued.

## Test

`tests/backup/test_simulated.py`

## What remains

Until the replay is resumed, readers see those minutes under the old rules. Nothing knows where an order of 0.3.0 began, so the operator repeats it.
