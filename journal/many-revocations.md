# Restoring many revocations

**The problem.** A restore with 205,000 revocations gave no answer in 30 s. A restore bars two names for each, and stored every
name under its own key, 128 to a commit. Each of those 3,200 commits searched the node's whole mirror of the metadata, and made
every node save its mirror again. So the time grew with the square of their number.

| Option | |
|---|---|
| Make the mirror incremental | Not built. It needs a log on disk, and 3,200 synced commits and 410,000 keys would remain. |
| Lists of 16,384 names in one record | Chosen: 26 commits. Records of single tokens keep their form, so old stores read as they are. |

With three nodes on three cores, the request now takes 4.1 s with SQLite and 6.3 s with etcd, in one run each. `/healthz` waited up
to 0.75 s meanwhile, and 11 ms afterwards. That wait was not profiled. Nodes send the whole set to their serving processes when it
changes, and get it from the coordinator while their digests differ.

**A second fault.** All revocations went in one request of at most 4 MiB, and each restore adds a longer name for each. A cluster
restored with 80,000 could be backed up, but never restored again. `kestrel restore` now sends 50,000 at a time.
