# After a suspend, streams call old counts fresh

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "ageing".
- **How it shows:** When a machine wakes from suspend, its streams call the counts from before it fresh, until it hears
  from its peers.
- **Suspected cause:** ages are measured by a monotonic clock, which stands still in a suspend (`serving/render.py`).
- **Test:** `tests/known_bugs/test_059_stale_after_suspend.py`, expected to fail. The node is paused, and its
  `time.monotonic` leaves that time out, as Linux's does.
