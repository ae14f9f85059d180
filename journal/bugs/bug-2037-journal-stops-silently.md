# Bug 2037: the journal stopped while status was clean

## Who found it

A model that wrote none of the code.

## How it showed

After the bucket lost its objects, or the nodes' folders moved, a restore revived a revoked token and lacked rates and invoices.

## Cause

A recorder listed the journal once, and trusted its memory afterwards. A cluster that seemed to be a copy recorded nothing, and said nothing.

## Fix

Recorders read the head every 10 s, and list afresh if it is gone, every 10 minutes, at each takeover and for `cluster wait`. If an entry has gone, they check every advertiser's contents.
Status shows a lag of 10 s or more, and `cluster wait` requires none. A seeming copy says that it keeps no journal. See [the journal's design](../keeping-the-journal-whole.md).

## What it cost

One read for each partition every 10 s, and one for each advertiser at a takeover. `cluster wait` doesn't pass while the bucket is down.

## Test

`tests/backup/test_recording.py`

## What remains

A moved cluster can't be told from a copy, so it records nothing until the operator deletes `owners/PARTITION`. `cluster wait` passes meanwhile, as it does for a copy. Damaged entries are not noticed until they are read.
