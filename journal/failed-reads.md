# Not being able to read is not damage

**Problem.** With 1,024 descriptors and 1,200 senders on each gateway, 0.2.0 kept 7,614 of 53,280 acknowledged events.
Opening a log file failed, every `OSError` became `Damaged`, and each replica cut its log there. Replication was no help,
because the same flood reached all three. The files beyond the cut were deleted five seconds later.

Two things were wrong: the verdict, and that acting on a verdict could not be undone. Both were mended.

## Options for a log that can't be read

| Option | Verdict |
|---|---|
| Only ever wait | Safe, but one bad sector stops a replica for good. It is what shortages get. |
| Keep every log file open | Cures only `EMFILE`. |
| Fetch single entries from a peer and rewrite them in place | Needs a second repair protocol beside the one for damage, and doesn't help at a start. Not built. |
| Cut once the peers are shown to be well | That they commit doesn't show that their old bytes can be read. Not built. |
| **Make the cut reversible** | Chosen. The head remembers the runs of what was cut, those entries keep their files, and a takeover joins them up. |

This also mended real damage. Before, only the last 32 MiB beyond a hole were kept, in memory. Three flipped bits in three
different places could lose records of which two sound copies existed.

A start is different, since the unreadable file may hold the heads. The node waits, and after 30 s renames the file, if the
other replicas of all its partitions answer: a node answers only once it has read its own log. My first idea was to wait
for a leader. After a power cut there is none until all three answer, so one bad sector would have stopped the cluster.

What remains: a file set aside at a start counts as one disk fault. If all three nodes crashed, and another disk also went
back unnoticed, a takeover can miss records that are then only in the renamed file.

## Everything that cuts, deletes or overwrites

| Place | What | The proof that it needs |
|---|---|---|
| `wal/recovery.py` | Truncates a torn tail | The bytes were read from the disk and not the cache, fail their checksum, and lie in the last file past the mark and every later batch's start |
| `wal/writer.py` | Truncates a finished file | Only preallocated space, past the last synced byte |
| `wal/log.py` `cut_damaged`, recovery | Shortens a log | A failed checksum, a missing file, or 30 s of failed reads that are no shortage. Nothing is deleted. |
| `wal/log.py` `_drop_remnant` | Frees what was set aside | The log is whole again, or a later term was opened on two disks or by an operator's order |
| `log/replica.py` `adopt` | Cuts a tail | The metadata store holds a later term, sealed before it |
| `log.checkpoint` | Drops entries | A committed `Cutover`, whose files were read back and are synced on two machines; or a leader's snapshot of that |
| `wal/space.py` | Deletes a log file | No log or remnant has an entry in it, and a manifest and heads without it are synced |
| `node/opening.py` | Renames a log file | See above. It is never deleted. |
| `partition/replication.py` `_retire` | Drops a log | A linearizable read of the route omits the node, as has the plan for 30 s |
| `partition/partition.py`, `cluster/recovery.py` | Drop a log | An operator accepted a loss that this log contradicts |
| `storage/copies.py` `write`, `write_small`, `append` | Replace a copy; delete a partial one | The new bytes match the file's checksum and are synced. A partial copy was never acknowledged. |
| `storage/copies.py` `set_aside` | Renames a copy | It was read, and has the wrong size or checksum |
| `files/garbage.py` | Deletes a copy | [Repeated answers of a confirmed leader](../docs/storage.md#garbage-collection), an unchanged stamp, and for a live file two verified holders or the bucket. After a loss, a complete listing is linked into `salvage/` first. |
| `files/files.py` `spread_or_delete`, `archive/` | Delete a job's output | It was never published, and its inputs stay |
| `archive/runs.py` | Deletes a run of ids | It failed a lookup or a checksum, and follows from the archive |
| `files/objects.py`, `files/uploads.py` | Delete or overwrite an object | A committed record dropped it, leadership was confirmed for 12 rounds, and its successor is stored; or the new bytes match the checksum |
| `timeline/` `Expire`, `AcceptLoss` | Drop files | Log time passed retention; an operator's order, refused while a holder merely can't read |
| `backup/` | Deletes an older backup's files | The new manifest and all its files are verified and synced, and it lacks no more |
| `cluster/identity.py` `write_private` | Replaces the mirror or identity | The draft is synced. Only a missing file or a failed checksum counts as none. |
| `cluster/recovery.py`, `cli/disasters.py` | Overwrite the metadata store; rename SQLite's file | All replicas' disks were read, or `--accept-loss`; SQLite's own verdict of corruption |
| `client/diskqueue.py` | Deletes a batch | Each event has an outcome, or is synced in another file |
| Ballast, `rejections.json`, `cluster.json`, nodes' text logs | | They hold nothing that was acknowledged |

## Others of the same kind

| Fault | Found by |
|---|---|
| A failed read set a sound copy of a file aside, on every holder at once | Reading; then again by strace, in Parquet's reader |
| A folder that couldn't be listed looked empty: every file seemed lost, and `salvage/` was marked done with nothing in it | Reading |
| `EIO` at a start made a log file count as missing | Reading |
| After a failed sync the node stopped, as it should. But the next start read the page cache, synced without error, and trusted bytes that the disk lacked (Rebello et al., ATC 2020). A resumed upload did the same. | Reading |
| A new folder whose parent couldn't be opened was never synced | Reading |
| A node ended when it couldn't open its next log file, read `/proc/meminfo` or `/proc/stat`, look for a run of ids or start a thread. A supervisor that couldn't start one node ended them all. | Reading |
| Without descriptors, Arrow's first import of `numpy.ma` ended a node while it applied an entry. Other late imports are in duties, which are retried. | The test with no descriptors, on its third run |
| Without memory, a node that was stopping hung for good, most likely in `Thread.start`. Threads now start only if there is room, and an alarm ends a stop that hangs. | The history check |
| psutil turns `EACCES` into an error that is no `OSError`, and all three nodes ended | strace |
| One disk had gone back, and the only other copy of a commit was unreadable. The takeover believed the first, and lost the commit. Now an unreadable disk has not answered for what lies on it. | The simulator, 1 of 100 seeds |

## How it is tested

- `tests/storage/test_unreadable.py` fails each read with each error.
- `tests/storage/test_failing_calls.py` does so on real clusters, on one node and on all, and takes their descriptors away.
- `python -m tests.storage.syscall_faults` fails 14 kinds of system call with five errors, always or one call in three, so it also
  reaches native libraries. It leaves out `read` and `write`, which strace can't limit to files and sockets: libuv aborts if
  they fail on its own pipes.
- A quarter of the simulator's seeds from 500 on fail reads, writes, spawns and sockets beside all other faults. Lower seeds are unchanged.

The shim in Python passed at once, and strace then found two faults. Failing one call in three reaches deeper than failing all.
