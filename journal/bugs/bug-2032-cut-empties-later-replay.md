# Bug 2032: a restore lacked a later replay whose order a cut had emptied

## Who found it

A model that wrote none of the code.

## How it showed

The invoice was 1000.00 for 100.00, and status was clean.

## Cause

An order expires to a stub once retention has passed it. The stub replaced the order in etcd and in the journal, and the restore stored it without a word.

## Fix

The journal keeps an order and its lists for a week after its stub, and the restore prefers any whole state to a stub. It names the stubs that are left, and orders that follow a gap.

## What it cost

Block lists, which may hold addresses, stay in the bucket for a week longer.

## Test

`tests/backup/test_simulated.py`

## What remains

Without a bucket, after that week, or with a journal of 0.7.0, the rules are gone. The restore names the epoch, and the operator orders it again.
