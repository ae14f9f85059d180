# Bug 2000: a recount counted every resend of an archive that moved meanwhile

**Fixed.** Found by a model that wrote none of the code. 0.6.0 and 0.7.0 have it.

## How it showed

An archive was copied to a node while that node recounted a minute. The exact count of 1,500,000 events became 2,259,896, and stayed so.

## Cause

A job that can't trust an archive's `duplicate` column asks where its files lie twice: once to count, and once to search for duplicates.
A row group was known by its *source*, which is a path here or a range reader for another node. So after the copy arrived, the two lists had no key in common.
The search listed only row groups that had suspects, and a miss in its result meant "no duplicates".

Either mistake alone would have been harmless, or loud.

## Fix

- A row group equals itself wherever it is read. Its key is the file's name, its number and its description.
- The search lists every row group that it has read. Counting one that is not listed raises.

All twelve callers go through these two places: closings, replays, audits, breakdowns, previews, evidence and new folds.

**Not chosen:** resolving the files once for each job. It would have to be right in each of the twelve, and a miss would still have been silent.

## Cost

An empty entry for each row group that is read. It was not timed.

## Tests

`tests/slowpath/test_moving_files.py` gives a job another place for each file each time that it asks. All five cases fail without the fix.

## The rest of the kind

Every `except`, `suppress` and `.get` with a default in `archive/`, `fastpath/`, `slowpath/` and `stripes/` was listed, and those that could hide a record were read. Each raises in the end, or falls back on the archive.
That search could not find [bug 2200](bug-2200-replica-dropped-its-stripes-counts.md), where the unknown is a flag on an empty object. A tester did.
