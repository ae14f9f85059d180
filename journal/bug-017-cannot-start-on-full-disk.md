# A node can't start on a full disk

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "core".
- **How it shows:** A node whose disk is full exits at every start, without using the 32 MiB of ballast that it keeps
  for that.
- **Suspected cause:** the start writes a file before the log, which owns the ballast, is open
  (`cluster/checked_store.py`).
- **Test:** `tests/known_bugs/test_017_cannot_start_on_full_disk.py`, expected to fail. Writes and syncs fail for as
  long as the ballast exists.
