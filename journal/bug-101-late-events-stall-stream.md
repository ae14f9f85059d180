# A trickle of late events freezes a large advertiser's stream

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "serving".
- **How it shows:** A steady trickle of late events can freeze a very large advertiser's stream, and the streams of
  others in its partition.
- **Suspected cause:** each amendment has every minute between the changed ones loaded again, which takes longer than
  the next one needs to come (`serving/cache.py`, `serving/loader.py`).
- **Test:** `tests/known_bugs/test_101_late_events_stall_stream.py`, expected to fail. A fast enough machine keeps up,
  so it is not strict.
