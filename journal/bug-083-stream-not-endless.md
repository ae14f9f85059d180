# The client's endless stream raises after a week

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "clients".
- **How it shows:** The Python client's `reader.stream(start)` raises at its first reconnection once `start` is over a
  week ago.
- **Suspected cause:** it reconnects with the original `from`, which is then beyond a stream's 10,080 minutes
  (`client/reader.py`).
- **Test:** `tests/known_bugs/test_083_stream_not_endless.py`, expected to fail. A fake gateway stands for the week that
  has passed.
