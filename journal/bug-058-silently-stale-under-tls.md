# Under TLS, old stream messages say that they are fresh

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "core".
- **How it shows:** Under TLS and overload, streams can send messages that are 3 to 5 s old and say `"stale": false`.
  `kestrel bench` does not fail on them.
- **Suspected cause:** messages wait in the relay after they are stamped (`http/relay.py`). `bench/probes.py` only
  counts them.
- **Test:** `tests/known_bugs/test_058_silently_stale_under_tls.py`, expected to fail. Each of the relay's writes is
  made to take 50 ms, in place of a flood of events. The benchmark's part has no test.
