# Disks that all went back to a time when etcd was down looked sound

**Status:** fixed if the folders were put back file by file, or if a gateway that acknowledged the lost events survives, or its disk does,
or if the machines have not restarted ([a second crash](../second-crash.md)). [Senders' marks](../marks.md) now expose the rest, unless every sender has forgotten too.

**Found by** a model that tested the log, from a caveat in `docs/guarantees.md`. With etcd down, all three folders were copied,
100 more events were saved, and the copies were put back. Those events vanished with no alarm.

**Cause.** Only the metadata store witnessed how far a log had come.

## Fix

A gateway remembers the newest committed position that it has seen in each partition (`cluster/acknowledged.py`).

- When the store returns from an outage, the gateway raises any witness that is behind. Replicas need the store to start, and then wait
  a second, so the gateway normally comes first. The partition then waits, and status says that the disks are outdated.
- If a takeover came first, the route records where it sealed the log. A gateway that saw a later position raises an alarm in status,
  until it is restarted. This also covers the witness's lag while the store is up.
- While the store is down, the gateway also writes these positions to its own disk each second, and reads them when it starts.

Receipts and cursors from the lost stretch already got errors, since such a takeover skips positions.

The tester's script was then declared beyond fixing, since it leaves the same bytes as a power cut. That overlooked the file system: a
copied file has a new time of birth. An incarnation now begins with that of its folder's `identity` (`log/places.py`), so the route in
etcd remembers it. Two voters that crashed and came back on copies don't vouch for each other, and the partition waits for an
original or for `trust-disks`. A folder that was stopped cleanly carries proof of that, and moves as before.

| Option | Verdict |
|---|---|
| Tell a copy by its inode and time of change | Built first. After `rm -r` and `cp -a`, ext4 gave the file its old inode in five of nine folders. |
| By the time of change alone | On paper: a recursive `chown` at each mount would hold up every power cut. |
| Gateways write the witness whenever a leader falls silent | On paper: each write makes a takeover's swap fail, and there can be a thousand gateways. |
| A takeover asks the gateways | On paper: it can't wait for those that are gone, nor know which those are. |
| An alarm for any cursor from a skipped stretch | On paper: cursors are not signed, so any reader could raise it. |

## Cost

Under etcd, if two of a partition's folders are copied to new disks after a crash, it needs `trust-disks` though nothing was lost.
An incarnation is up to 9 bytes longer.

## Tests

`tests/node/test_copied_folders.py` and `tests/log/test_takeover_rule.py` have the copies. `tests/node/test_gateway_as_witness.py` has
both orders, a gateway that restarts, and no alarm after a plain power cut; it now puts folders back as a snapshot would.
`tests/simulator/test_second_crash.py` has disks that go back on machines that stay up.

## Given up

Snapshots of whole disks remain, if the machines restart too. The argument first overlooked a machine that stays up, whose memory is a witness. With a restart it holds. Take two histories. In one, the power
fails at the moment of the snapshot. In the other, more events are saved, and every disk then goes back. With etcd down throughout and
no gateway surviving, both leave the same blocks on those disks. The first must end by itself, so the second does too. Only another
survivor could tell them apart. Leaders could also report to nodes that are neither replicas nor gateways, or to the bucket; that
was not built, and would help only where no gateway's disk survives but such a witness does.

Since bugs [503](bug-503-newer-note-ignored.md) and [504](bug-504-one-note-overruled.md), one replica's machine that stays up is enough.
The rest had a test that was expected to fail. [Marks](../marks.md#the-tests-that-were-replaced) replaced it.
