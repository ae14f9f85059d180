# The client's disk queue loses its last 0.1 s at a power cut

- **Status:** open. No fix has been tried yet.
- **Found by** a model that read the docs, the journal and the code.
- **How it shows:** At a power cut, the Python client's disk queue loses the events that `put` took in the last 0.1 s.
- **Suspected cause:** the queue is synced only by a timer and by `close` (`client/sender.py`).
- **Test:** `tests/known_bugs/test_124_queue_not_synced.py`, expected to fail. It watches the calls of `fsync`, after
  `put` and after a `flush` that timed out.
