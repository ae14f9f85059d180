# Bug 2226: after a return to snapshots, the journal's newer invoice was ignored

## Who found it

A model that wrote none of the code.

## How it showed

All disks and the metadata store went back. A period was billed twice, and a later restore took only the abandoned books.

## Cause

A leader compared the journal with its log only after an accepted loss.

## Fix

At every comparison, contents that are newer than an advertiser's books show that the log has gone back. The leader holds its invoices, takes those books back, and moves the contents to `abandoned/`.

A first version also took any version in a skipped range for abandoned. A restored log can rightly have such books, so that would have held sound clusters.

## What it cost

One check of leadership at each comparison.

## Test

`tests/backup/test_recording.py`

## Two more parts

The abandoned positions were not marked as lost, so the next invoice credited billed events that nobody sent again. They can't be marked, since the log has used them again.
So the leader logs `WentBack`, and every period that was billed before that time is compared with its bill, as after any loss (bug 2285). That needs level 8.

Revocations were not taken back, so a revoked token worked again. The metadata store never drops a revocation. So at each comparison the first partition's leader now revokes whatever only the journal has.

The tests are the last two in `tests/backup/test_gaps.py`.

## What remains

No invoice waits for the bucket, so one can be issued before the first comparison. If the log has passed the abandoned version by then, nothing notices. A revoked token works until that comparison.

Later epochs and settings are not taken back: `tests/known_bugs/test_2226_return_to_snapshots.py`. The hold tells the operator to repeat them. Nor are retired secrets.
