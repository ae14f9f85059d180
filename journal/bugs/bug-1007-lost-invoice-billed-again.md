# Bug 1007: a period was billed again after a restore, although etcd had survived

## Who found it

A model that wrote none of the code.

## How it showed

Without a bucket, an hour of 50.00 was billed again for 100.00. The restore said that no later invoices were found.

## Cause

An invoice's write to the metadata store held only a position.

## Fix

The store keeps the id, period and total of each advertiser's last 32 invoices (`billing/register.py`). That write goes beside the witness's, and never waits for the bucket.
A restore copies the register, and names those that its books lack. At first it copied only those, and seed 522 of the model then lost a restored invoice unnoticed.
After `trust-disks` they are there already.

While an advertiser has a lost invoice, only that same invoice can be issued, since it may have held any adjustment or credit. `cluster confirm --withdrawn` ends that.
Holding only overlapping periods would give its adjustments twice. Releasing the hold with a plain `cluster confirm` would let the runbook's own steps bill twice.

## What it cost

About 250 bytes in etcd for each invoice, and at most 8 KB for an advertiser. The times are in [the journal's design](../keeping-the-journal-whole.md). Scripts that issue a lost period at another total need `--withdrawn` first.

## Test

`tests/backup/test_simulated.py`, `tests/backup/test_later_orders.py`, and the model of restores.

## What remains

Invoices that 0.7.0 issued, or that were restored without the old etcd, are not registered. If over 32 of one advertiser's are lost, only the last 32 are named. Without etcd and a bucket, nothing remembers them.
