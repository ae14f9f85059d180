# Bug 457: a fresh copy of a folder forgot its place in a power cut

Seed 11 of [the outside check](../outside-check-of-0.5.0.md) put two nodes back on copies of their folders. Both caught up, and became voters again. A minute later all machines lost power,
and a partition waited for an operator: "its folders are copies of crashed or running ones".

## Cause

`cp` doesn't sync, and that host keeps dirty pages for ten minutes. A node syncs the files of its log as it reads them, but it didn't sync `identity` and `place`.
The power cut emptied those. Each node then worked out a new place, and so looked like a further copy.

## Fix

A node syncs those files, and its copy of the metadata, as it reads them. `tests/storage/test_places.py` fails without that. On a real ext4 image that was shut down without a flush,
the copy's `place` was lost before the fix, and kept after it.

| Option | |
|---|---|
| Have the check sync its copies | We did that first, and took it back. An operator can forget to sync too. |
| Sync the whole folder at every start | That may be 300,000 files, or a file system that others share. |
| Sync the few files that a node acts on | Chosen. Archives that a power cut empties are fetched from their other holders, and the manual says to run `sync`. |
