# Bug 2094: a garbled mark on two disks needed `trust-disks`

**Fixed,** from level 8 on. Found by a model that wrote none of the code.

## How it showed

The power failed on all three machines, and garbled the sector of `log/synced` on two. The logs were whole, but the partition waited for an operator.

## Cause

The mark had one copy. Without it a log's end is unknown, so the log counts as damaged.

## Fix

The same write repeats the mark at byte 4,096. Both copies are synced before a batch is acknowledged, so either covers all that was.
Two slots in turn would not: the older one would hide the loss of the last batch.

A node begins the mirror at level 8, since 0.7.0 would leave it behind. Once a file has one, every writer keeps it up.

## Cost

Each commit writes 4,128 bytes for 32, in the same call. In 400 turns on a virtual disk, the median write took 0.182 ms against 0.178.

## Tests

`test_one_garbled_sector_of_a_mirrored_mark_is_no_damage_and_hides_none` in `tests/storage/test_last_batch.py`, and the test after it.

## What remains

A log still counts as damaged if both sectors are garbled. A sector that gives a read error makes the whole file unreadable, as before.
