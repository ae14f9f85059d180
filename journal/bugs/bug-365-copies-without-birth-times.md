# Bug 365: without times of birth, outdated copies passed as sound

**Found by** a model that tried cases from other systems' bug reports. With `statx` giving no time of birth, three old copies were
started in new folders, and 24 saved clicks vanished.

**Cause.** A folder's place came from a time of birth, and an unknown place counted as "not a copy".

**Fix.** Under etcd, every run now names a place. Where there is no time of birth, it is the time of change of `place`, a file that is
written once. If even that can't be had, it is random, so the next run counts as a copy. And a run without a place no longer
passes for the original of one that had one.

| Option | Verdict |
|---|---|
| Count every restart as a copy there | Each power cut would need `trust-disks`. |
| The inode's number | ext4 often gives a copy the old one again (bug 12). |
| The time of change of `identity` | Finishing an upgrade rewrites that file while the node runs. |
| **The time of change of a file of its own** | No copy can keep it. `chown` changes it too, which costs a wait and loses nothing. |

A run of an earlier release that named no place is still believed, since its data must open after a crash.

**Tests.** `tests/storage/test_places.py` and `tests/log/test_takeover_rule.py`.
