# Adding machines to a cluster with full disks moves no replica

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "ageing".
- **How it shows:** When all of a partition's disks are full, adding machines, which the runbook advises, moves no
  replica, and events stay refused.
- **Suspected cause:** a node that is short of disk counts as leaving, and a partition with only such replicas gets no
  new plan (`control/roster.py`, `control/placement.py`).
- **Test:** `tests/known_bugs/test_019_full_disks_move_nothing.py`, expected to fail. The old nodes are told that they
  have 200 MiB free.
