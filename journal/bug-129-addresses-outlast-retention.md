# Bug 129: users' addresses outlasted retention in files that were set aside

## Who found it

A model that read the docs, the journal and the code.

## How it showed

Raw records stayed for ever in `salvage/`, in `log/*.unreadable`, in objects that the log doesn't name, and in a former
`--archive`.

## Cause

Garbage collection looked only at `files/`, and at the objects that the log had dropped.

## Fix

Each node deletes its salvaged archives and its unreadable log files once a leader's floor has passed them
(`storage/leftovers.py`). An archive is dated by its footer. Any such file also counts as expired a day after the floor has passed
its last write.

The two kinds of object are open. Deleting what the log doesn't name is what loses data when a copy of the cluster shares the
prefix (bug 9), and a former `--archive` may be the original's.

## Test

`tests/storage/test_leftovers.py`, and `tests/known_bugs/test_129_addresses_outlast_retention.py` for an unnamed object.

## Options and wrong guesses

Going by the node's clock needs no leader, but a wrong clock would delete the last trace of saved events. Salvaged books, lists
and counts stay: they hold no raw records.

## Cost

Each node lists two folders every ten seconds.
