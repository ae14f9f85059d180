# Late events are not counted while the clocks are behind

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "ageing".
- **How it shows:** While the nodes' clocks are behind the time that the log has reached, late events stay pending.
- **Suspected cause:** the pause between steps is measured in log time, which then stands still (`next_step` in
  `fastpath/state.py`).
- **Test:** `tests/known_bugs/test_026_pending_while_clocks_behind.py`, expected to fail.
