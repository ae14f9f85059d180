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

A leader dates the objects that its log doesn't name in the same way, and deletes them once its floor has passed them
(`files/strays.py`). As for any object, its cluster must own the prefix, and no copy of it may be running.

## Test

`tests/storage/test_leftovers.py` and `tests/bucket/test_strays.py`.

## Options and wrong guesses

Going by the node's clock needs no leader, but a wrong clock would delete the last trace of saved events. Salvaged books, lists
and counts stay: they hold no raw records. Unnamed objects were first left alone for fear of bug 9, but expired ones are those that
the owner would have deleted anyway.

## Cost

Each node lists two folders every ten seconds. A leader lists its objects once more at its start, and whenever the floor has risen
by an hour.

## A former bucket

A former `--archive` stayed open at first, since no automatic fix keeps another promise: 0.3.0's manual says that a cluster which is given
another `--archive` deletes nothing in the old one. That guards data. A clone of the machines, with the same host names, paths and
inodes, that is given another `--archive` leaves the same bytes everywhere as a cluster that has moved, and its original may be
stopped. Whatever the moved cluster deleted there, the clone would delete too. Going by the retention at the time of the move
would not be safe either, since the original may have raised its own. This was reasoned, and not built.

That argument holds, so the operator now says which it is. With `--moved-from`, a leader treats the old bucket's objects as it does
unnamed ones, and deletes them once its floor has passed them (`files/former.py`). It must also pass as the owner there, since a copy
of the folders may inherit the flag. The flag also works for a move that was made under an earlier release. The test is in
`tests/bucket/test_strays.py`.

Deleting each object as soon as it is copied would save storage. But a flag that was given to a clone by mistake would then cost its
original all its history at once, and not only what the clone's retention has passed. Without the flag nothing is deleted there, and
status mentions it only while the move lasts.
