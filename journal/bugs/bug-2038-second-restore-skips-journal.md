# Bug 2038: a second restore skipped the journal, and versions fell

## Who found it

A model that wrote none of the code.

## How it showed

A restored cluster had a power cut, set rates and issued an invoice. A restore of its backup lacked both.

## Cause

A restore resumed at a position that the clock gave. A restored log that skips after a power cut is ahead of that, so its later books did not count as lost.

## Fix

A restore resumes beyond the highest position that the backup, the journal or the old namespace names, plus what a log can use in the time since the backup, plus 2^40 for skips that nothing records.

## What it cost

One more listing of the journal. Each restore of a restored cluster uses 2^40 of the 2^53 positions.

## Test

`tests/backup/test_simulated.py`

## What remains

With neither etcd nor a bucket, skips of over 2^40 since the backup are unknown. Only cursors can then repeat, since no books come back.
