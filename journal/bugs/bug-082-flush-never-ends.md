# `flush()` timed out while other threads put

- **Status:** fixed.
- **Found by** a model that tested the clients.
- **How it showed:** on a healthy cluster it raised after its timeout.
- **Cause:** it waited for an empty buffer.
- **Fix:** each batch knows when it was begun, and copies inherit that. `flush` waits for those begun before its call.
- **Test:** `tests/client/test_busy_flush.py`.
- **Options and cost:** Numbering each event would cost memory and a new file format. Later events that share a batch or
  a request with earlier ones are waited for too.
