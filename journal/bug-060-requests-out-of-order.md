# A connection's requests don't keep their order

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "core".
- **How it shows:** Pipelined requests on one connection can swap, when the first is over 1 MiB or during a takeover. If
  both hold the same id, the wrong copy is counted.
- **Suspected cause:** large bodies take another path (`ingest/endpoint.py`), and retries after a takeover pass each
  other (`ingest/dispatch.py`).
- **Test:** `tests/known_bugs/test_060_requests_out_of_order.py`, expected to fail. It covers the large body. That is a
  race, which the small request nearly always wins, so it is not strict.
