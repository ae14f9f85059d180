# A pass of the feed can lack a change, and `export --changes` reported success without a partition

- **Status:** the exit status is fixed. The pass is open, and no fix has been tried.
- **Found by** a model that read the docs, the journal and the code.
- **How it shows:** a change made during a pass of the feed may come only in the next pass. `export --changes` only warned,
  and exited with 0, when a partition couldn't be read.
- **Cause:** `cli/export.py` printed `unavailable` as a note. A pass does not go back for windows that a replay switched
  behind it (`changes/plan.py`).
- **Fix:** the command fails, and leaves neither a file nor a new state. The first attempt left both, which was
  [bug 181](bug-181-failed-export-moved-its-state.md); its test and cost are there.
- **Test:** `tests/known_bugs/test_126_pass_lacks_a_change.py` has the open part.
