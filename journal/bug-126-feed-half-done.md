# `export --changes` reports success without a partition's changes

- **Status:** open. No fix has been tried yet.
- **Found by** a model that read the docs, the journal and the code.
- **How it shows:** `export --changes` only warns, and exits with 0, when a partition can't be read. A change made
  during a pass of the feed may come only in the next pass.
- **Suspected cause:** `cli/export.py` prints `unavailable` as a note. A pass does not go back for windows that a replay
  switched behind it (`changes/plan.py`).
- **Test:** `tests/known_bugs/test_126_feed_half_done.py`, expected to fail. It covers the exit status only.
