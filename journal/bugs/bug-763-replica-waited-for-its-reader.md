# Bug 763: a replica's first answer waited for its worker

Found by a model that checked its record of clients' requests against the promised times.

**How it showed.** With `after`, a read is answered within a second when there is no leader. The first read of a view took longer.

**Cause.** Views are read in a worker, and only a node that led something kept one.

**Fix.** Every node with a replica keeps it.

| An idle cluster with one partition | Before | After | Campaigns, which need no worker |
|---|---|---|---|
| The leader is killed, twice | 1.29, 1.39 s | 0.56, 0.53 s | 0.51, 0.48 s |
| Two nodes are, twice | 1.66, 1.57 s | 0.73, 0.74 s | 0.72, 0.71 s |

**Rejected.** Keeping it only where an epoch has views. Long reads of campaigns use the same worker.

**Cost.** An idle worker, and the process that it is forked from, on each store that leads nothing. Their memory was not measured.

**Test.** `tests/node/test_prepared_workers.py`.
