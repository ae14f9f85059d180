# Without a quorum, polls with a cursor are slow or fail

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "serving" and one that tested "core".
- **How it shows:** Without a quorum, polls with a cursor can take up to 7 s or get 503, where a replica should answer
  within a second, marked stale.
- **Suspected cause:** they wait in rounds that first try the leader (`serving/rounds.py`, `serving/source.py`).
- **Test:** `tests/known_bugs/test_106_cursor_polls_without_quorum.py`, expected to fail. It depends on which rounds a
  poll meets, so it is not strict.
