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

## Without a bucket

Nothing was held there, so a repeated cut could drop counts before the operator had set the lost first rates again. Their invoice then got 410.

Now a leader looks once after each accepted loss, before anything expires. If the latest cut would drop counts that the log still has, it places a hold, which status shows and `kestrel cluster confirm` releases.
Holding after every loss was not built: it would stop invoices and retention in partitions that have nothing to lose by a cut.

`test_a_cut_waits_for_the_replays_that_a_log_must_repeat` repeats such a cut, so it now releases the hold first. The new test is the one before it.

## What remains

Ordinary expiry is not held. It drops one minute of counts each minute for an advertiser whose first rates are lost, until they are set again. `tests/known_bugs/test_2227_counts_expire_without_their_rates.py` shows it.
