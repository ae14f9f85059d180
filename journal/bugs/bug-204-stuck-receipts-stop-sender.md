# Bug 204: stuck receipts stop a sender

## Who found it

A model that fixed the clients, from a lead.

## How it showed

With the limit lowered to 20, and a gateway whose receipts never came due, the 21st event was never sent.

## Cause

With 50,000 receipts open, a sender sent nothing, for any advertiser. One partition that saves late events and can't count them is enough.

## Fix

At the limit, it sends the events of the oldest tenth again. They leave in large requests, each of which gets one receipt.

## Test

`test_as_many_stuck_receipts_as_a_sender_follows_do_not_stop_it` in `tests/client/test_stuck_receipt.py`.

## Options and wrong guesses

Without a limit, a disk queue could follow millions of receipts. Dropping them would lose their events at a restore.

## Cost

Those events are in the raw log twice, and count once.
