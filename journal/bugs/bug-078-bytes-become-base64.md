# A name given as bytes was saved as base64

- **Status:** fixed.
- **Found by** a model that tested the clients.
- **How it showed:** `b"acme"` counted for the advertiser `YWNtZQ==`.
- **Cause:** the JSON encoder writes bytes as base64.
- **Fix:** bytes as a key, in one of an event's own fields, or anywhere in the body of `call` or `set_rates` raise
  `Invalid`.
- **Test:** `tests/client/test_bytes.py`.
- **Options and cost:** Decoding as UTF-8 was rejected: a packed address or a binary id can be valid UTF-8 by chance.
  Extra fields may still hold bytes, as base64. Each event's members are looked at once more; the time was not measured.
