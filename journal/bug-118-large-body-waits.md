# A large body waits twice as long for a leader

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "core".
- **How it shows:** While a partition has no leader, a request of over 1 MiB can wait 4.7 s for its refusal, not 2.5 s.
- **Suspected cause:** large bodies wait for their turn, and only then begin to wait for a leader (`ingest/large.py`).
- **Test:** `tests/known_bugs/test_118_large_body_waits.py`, expected to fail. On a busy machine the bodies may not
  overlap, so it is not strict.
