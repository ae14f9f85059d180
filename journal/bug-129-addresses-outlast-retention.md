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

`tests/storage/test_leftovers.py` and `tests/bucket/test_strays.py`. `tests/known_bugs/test_129_addresses_outlast_retention.py`
shows the former `--archive`.

## Options and wrong guesses

Going by the node's clock needs no leader, but a wrong clock would delete the last trace of saved events. Salvaged books, lists
and counts stay: they hold no raw records. Unnamed objects were first left alone for fear of bug 9, but expired ones are those that
the owner would have deleted anyway.

## Cost

Each node lists two folders every ten seconds. A leader lists its objects once more at its start, and whenever the floor has risen
by an hour.

## Given up

A former `--archive` stays open, and no fix is possible that keeps another promise: 0.3.0's manual says that a cluster which is given
another `--archive` deletes nothing in the old one. That guards data. A clone of the machines, with the same host names, paths and
inodes, that is given another `--archive` leaves the same bytes everywhere as a cluster that has moved, and its original may be
stopped. Whatever the moved cluster deleted there, the clone would delete too. Going by the retention at the time of the move
would not be safe either, since the original may have raised its own. This was reasoned, and not built.
