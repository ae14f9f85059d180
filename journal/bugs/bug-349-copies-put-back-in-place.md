# Bug 349: old copies of folders still looked sound in two cases

## Who found it

A model that tested the fixes of restores and copied folders.

## How it showed

Copies from a time when etcd was down were written over the folders with `cp -a`. One of two saved events vanished, with no alarm.
So it did with copies in new folders and `--recover-metadata`.

## Cause

The fix of bug 12 goes by the birth of `identity`, which a file keeps when it is overwritten. And a recovery replaces the
incarnations in a route, with the places that they begin with.

## Fix

There were three holes, and each has its own fix.

- **A rebuilt route keeps the places.** It names each run with `recovered` at its end, so no replica answers to it, and copies are still told.
  A folder that proves a clean stop of that run may be a copy, or else every move to a new etcd would need `trust-disks`.
- **The place follows `log/synced`, not `identity`.** `rsync` replaces the files that differ and leaves the others, and `identity` never differs. The file
  `place` records both times of birth once, so a folder keeps the place that 0.4.0 gave it, also when `identity` is rewritten.
- **The machine remembers how far its log had come** ([a second crash](../second-crash.md)). That exposes any older disk, however it was put back.

## Tests

`tests/storage/test_places.py`, `tests/log/test_takeover_rule.py`, `tests/node/test_copied_folders.py` and `tests/node/test_second_crash.py`.

## Overwritten files, on machines that restart

This was first given up, since an overwritten file differs only in its time of change, which a recursive `chown` sets too. That overlooked the truncation with which a copy begins.
`log/synced` now has 64 KiB reserved beyond its end, which truncating frees. A folder that has lost that reserve gets a new place.
The birth of a symbolic link would show it too, but rests on how each tool treats links.

A tool that writes without truncating still passes, and so does any copy on a file system that reserves no space. Those are part of [bug 12's limit](bug-012-disks-go-back-unwitnessed.md).

## Cost

Copies of a crashed or running cluster that are started with `--recover-metadata` now need `trust-disks`, even if they lack nothing.
So do two folders whose file systems drop the reserve before a power cut. It was tried only on ext4.
