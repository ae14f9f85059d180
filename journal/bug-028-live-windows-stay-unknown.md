# Live windows can't be read after their lost archive is put back

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "operating".
- **How it shows:** After a lost archive of open windows has been put back, those windows get 503 until they close.
- **Suspected cause:** the fold that was built without the archive is not built again. By the code, a staged replay's
  lost block is not rebuilt either (`slowpath/backfill.py`).
- **Test:** `tests/known_bugs/test_028_live_windows_stay_unknown.py`, expected to fail. It covers the open windows, in
  the simulator.
