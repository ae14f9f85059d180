# Previewing a staged epoch whose rule hangs holds up amendments

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "exact".
- **How it shows:** Previewing a staged epoch whose custom rule hangs delays the counting of late events in that
  partition.
- **Suspected cause:** the preview's last round of catching up keeps steps waiting (`caught_up` in `epochs/staging.py`).
- **Test:** `tests/known_bugs/test_110_preview_holds_amendments.py`, expected to fail. It runs in the simulator, where
  each of the preview's jobs takes 4.5 s, as under a rule that hangs.
