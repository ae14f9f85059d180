# `flush()` times out while other threads `put`

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "clients".
- **How it shows:** The Python sender's `flush()` times out on a healthy cluster while other threads keep calling `put`.
- **Suspected cause:** it waits for an empty buffer, not for the events taken before the call (`client/sender.py`).
- **Test:** `tests/known_bugs/test_082_flush_never_ends.py`, expected to fail.
