# Setting right the clocks that booted behind stops saving

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "ageing".
- **How it shows:** If the machines boot with clocks that are behind, setting them right makes the cluster refuse every
  event for as long as they were wrong.
- **Suspected cause:** the correction looks like a jump ahead of the monotonic clock, even the part that only returns to
  log time (`log/logtime.py`).
- **Test:** `tests/known_bugs/test_023_clocks_behind_at_boot.py`, expected to fail.
