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

## What remains

No invoice waits for the bucket, so one can be issued before the first comparison. If the log has passed the abandoned version by then, nothing notices.
The abandoned positions are not marked as lost, so the next invoice credits billed events that nobody sends again. Later epochs, settings and revocations are not taken back.
