# A restart with all clocks hours ahead makes future minutes exact

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "ageing".
- **How it shows:** If all nodes restart with clocks that are hours or up to seven days ahead, those future minutes turn
  exact for good, and new events wait as late ones.
- **Suspected cause:** the gap looks like downtime, and no clock but the nodes' is asked (`log/logtime.py`).
- **Test:** `tests/known_bugs/test_025_restart_with_clocks_ahead.py`, expected to fail. The clocks of etcd and of a
  sender stay right, so there is evidence against the gap.
