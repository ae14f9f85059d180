# Bug 2227: after `trust-disks`, retention ran before the journal was read

## Who found it

A model that wrote none of the code.

## How it showed

The log repeated a cut while the bucket was silent, and dropped counts whose rates and invoice it had yet to take back. Ten clicks were then invoiced at -990.00.

## Cause

Only changes to the books waited for the journal.

## Fix

After an accepted loss, nothing expires until the journal is read and the partition's holds are released, as after a restore.

## What it cost

Disks keep expired history until the operator confirms.

## Test

`tests/backup/test_simulated.py`

## What remains

Without a bucket nothing is held, so a repeated cut can drop counts before the operator has set the lost first rates again. Their invoice then gets 410.
