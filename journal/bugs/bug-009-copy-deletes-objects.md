# A copy of a cluster deleted the stopped original's objects

**Found by** the model that built the bucket, and scripted by one that tested operations.

**Cause.** A copy has the same cluster id, log and object names. The two noticed each other only by signatures that each
renews while it runs.

**Fix.** The bucket's `owners/PARTITION` lists the replicas' folders, by a hash of host, path and inode. A leader deletes only
if a running node of its own cluster has one of those folders, and then keeps the list current (`files/ownership.py`).
Otherwise it raises an alarm. The first leader to find no list writes one.

| Option | Why not |
|---|---|
| A token on the disks, or in the metadata store | It is copied too. |
| Each node notices that its own folder was copied | One folder moved to a larger disk would disown the cluster, and an empty node added to the copy would look like an original. |
| Fingerprints in the nodes' records | The copy's store has the original's records for every node that it has not started. So nodes are asked directly, and the handshake keeps strangers out. |
| The copy deletes what it uploaded itself | It needs a lasting record of what was inherited, and both may upload the same name. |

**Cost.** One read at each takeover, and one write when a replica's folder changes. A cluster whose folders or addresses all
change at once looks like a copy, and deletes nothing until the list is removed.

**A copy that stops while it fetches its objects.** The original saw only its running signature, so two minutes of downtime let it
delete merged objects that the copy still needed. The copy now leaves a mark with the newest version that it needs, and the original
keeps those objects until its retention passes them (`files/loans.py`). The copy removes the mark when it has all. One that a former
leader left costs only storage. The original lists the marks every 30 s while it has something to delete.

A copy that runs under its original's `--archive` leaves the same mark, once its claim is refused. At first only one with another
`--archive` did. Copies from before 0.4.0 are [bug 260](bug-260-old-copy-claims-the-bucket.md).

**Tests.** `test_a_copy_deletes_nothing_of_a_stopped_original_until_it_is_given_the_objects` and
`test_a_cluster_whose_disks_were_all_replaced_still_deletes` in `tests/bucket/test_archive.py`, and
`tests/bucket/test_copies_of_clusters.py`.

**Given up.** No fix is possible for a copy that has never run. Copying folders changes neither them nor the bucket, so the original can't
tell whether a copy exists, and it must delete for retention. That also ends a mark's protection. Keeping every merged object until then
would only put the loss off, and break the promise that a dropped object goes in two minutes. A clone with the same host name,
path and inodes sees exactly what its original would see after a restart, so it can't be told apart either. Nor can a copy that has
taken files under 0.3.0, which left no record of the original's folders.

**Checked again, and now a stated limit.** Take two histories that differ only in whether somebody copied the stopped cluster's disks. The
original reads the same bytes in both, so it acts the same in both. In the one without a copy it must delete, since the objects hold
users' addresses. So it deletes in the other too. Times of last access could betray a plain `cp`, but not a snapshot, and any virus
scanner would look like a copy. `docs/bucket.md` tells the operator to take a backup instead. Every protection above stays, and the
test that was expected to fail is gone.
