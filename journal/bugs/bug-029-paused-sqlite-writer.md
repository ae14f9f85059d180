# Bug 29: under SQLite, a node that was paused in a write blocked every takeover

## Who found it

A model that read the docs, the journal and the code.

## How it showed

Under `kestrel up` without etcd, 3 pauses in 2,000 caught a node with SQLite's write lock. No other could then write until it
resumed.

## Cause

The lock is the kernel's, and ends only with its holder.

## Fix

A write that has waited half a second looks up the lock's holder in `/proc/locks`. If that process is stopped, the store moves
to a new file, `meta.sqlite.2` and so on: the old one is marked as ended, and then copied, which needs no lock. Every read and
write looks for the mark afterwards. A read is then repeated, and a write fails as one whose outcome is unknown
(`meta/generations.py`).

The move is safe whatever the holder does, so it is also made once writes have found the lock taken for 5 s, with no commit in
between. That covers a frozen cgroup and any other hang. Each move of the last ten minutes doubles the 5 s, up to 80 s, so that a
disk whose syncs take that long still gets its writes done.

## Test

`tests/meta/test_paused_lock_holder.py`: a takeover, a counter whose writers are paused with the lock, and a move that is left
unfinished. Its hung leader and its sleeping holder replace a test that demanded success of a single write, which gives up after
3 s. They try again, as every caller does.

## Options and wrong guesses

Killing or resuming a node that an operator has paused is worse than waiting. A child that writes for each node costs a process,
and is paused with it by a signal to all descendants. Renaming the copy over the old file would pair it with the old write-ahead
log.

Less patience than 5 s would fail the writes of a machine that is merely busy. A holder that hangs in the moment in which SQLite
also locks out readers, as when it recovers the file after a crash, can't be passed, since the copy must read. That was not seen.

## Cost

One or two `stat` calls for each operation. Each move leaves the former file in the folder.
