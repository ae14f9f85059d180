# After lateness is raised, an idle partition keeps the whole log on disk

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "ageing".
- **How it shows:** After `lateness` is raised, a partition without events keeps its nodes' whole log on disk until its
  next window closes, which can fill the disks.
- **Suspected cause:** an idle partition takes no step while no window closes, and its clock ticks lie in every file of
  the shared log (`next_step` in `fastpath/state.py`).
- **Test:** `tests/known_bugs/test_031_idle_partition_pins_log.py`, expected to fail. The log's files are made small, so
  that little traffic fills many.
