# The feed skips changes that expire, and windows that an accepted loss emptied

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "inputs" and one that tested "billing".
- **How it shows:** The change feed silently skips a change whose window expires before your next run, and a window that
  `accept-loss` emptied.
- **Suspected cause:** a pass looks only above the floor, and only at blocks that still exist (`changes/plan.py`).
- **Test:** `tests/known_bugs/test_061_feed_skips_changes.py`, expected to fail.
