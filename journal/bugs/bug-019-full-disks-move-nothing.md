# Adding machines moved no replica off full disks

**Found by** a model that tested full and failing disks, by following the runbook.

**How it showed.** Three nodes with 200 MiB free refused events. Three minutes after three empty machines had joined, those held nothing.

**Cause.** A full node was `LEAVING`: it must not lead, but nothing replaced it. Moves for balance stop while any voter is
in that state, since they expect it to return soon.

**Fix.** A full disk is a reason to replace a replica, one at a time in each partition (`_repaired` in `control/placement.py`).
Only a fit node takes it. Treating a full node as retired would have been shorter, but then a node with under 1 GiB may
take the replica, fill up, and pass it back.

**Cost.** A disk that is full for a moment loses its replicas if a fit machine is spare, and balance brings them back later.

**Test.** `test_replicas_leave_full_disks_but_only_for_fit_nodes` in `tests/control/test_placement.py`, and
`tests/control/test_full_disks.py` on a cluster.
