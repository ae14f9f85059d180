# After an edit with `replay_from`, a window can't be recounted from outside

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "exact".
- **How it shows:** After a list edit with `replay_from`, or an undo, the API doesn't give the rules under which a past
  minute was counted, so `checks/duckdb_recount.py` fails on a sound cluster.
- **Suspected cause:** an epoch is described only by its rules for new windows (`epochs/describing.py`).
- **Test:** `tests/known_bugs/test_063_recount_after_edit.py`, expected to fail.
