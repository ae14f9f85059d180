# Bug 2222: a second restore of a backup billed again what the first restored cluster had billed

## Who found it

A model that wrote none of the code.

## How it showed

A period that the first restored cluster had billed at 200.00 was billed again for 1000.00. The restore said that it had read the later orders.

## Cause

A restore read only the backed-up cluster's books, since its successor may have been a drill.

## Fix

In the same etcd, the restore names the successors, and treats their invoices as lost (bug 1007). Their advertisers are held until the operator issues those again or withdraws them.

## What it cost

A drill that issues invoices in production's etcd makes a later restore ask for `--withdrawn`.

## Test

`tests/backup/test_simulated.py`

## What remains

A successor's epochs, settings and rates are named as missing, and not copied. Without etcd, nothing names a successor.
