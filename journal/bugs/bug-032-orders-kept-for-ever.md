# Bug 32: epochs' orders were kept for ever

## Who found it

A model that tested the part "ageing".

## How it showed

Two days after their minutes had expired, 301 orders still took 936,550 bytes on each node and in etcd. One can take 1 MiB, and a
full etcd allows no takeover.

## Cause

Nothing ever removed an order.

## Fix

Whenever the floor has moved, the first partition's leader replaces the orders that nothing needs with a stub
(`epochs/expiring.py`). It keeps the epoch that took over last before the floor in every partition, the one that an undo of that
would bring back, all later ones, those that a kept order draws on, and any that is staged. An undo that would reach an expired
order gets 409.

## Test

`tests/node/test_expiring_orders.py`.

The bug's own script has had no verdict since the fix of bug 25. It moves the nodes' clocks three days ahead and leaves etcd's alone,
which is exactly bug 25, so the cluster rightly waits. With SQLite in place of etcd, and nothing else changed, it holds. Real downtime,
which etcd's clocks share, ends by itself: `tests/node/test_other_clocks.py`.

## Options and wrong guesses

Deleting the keys would free the last bytes, but a new epoch's number, the nodes' mirror and backups all count on keys without
gaps. Going by the schedule alone was wrong: a replay takes epochs out of it that its undo still needs. `began` doesn't date a
replay either, so the timeline now notes where each epoch took over. Without the refusal, an old undo would have gone back to the
first epoch, and lifted every rule.

## Cost

A stub stays for each order. The rules of an expired epoch can no longer be read through the API. Where every order before the
upgrade had a replay, expiry begins one retention after the next order.
