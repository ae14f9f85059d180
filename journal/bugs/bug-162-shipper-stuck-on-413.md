# The shipper retried a 413 without end

- **Status:** fixed.
- **Found by** a model that tested the clients.
- **How it showed:** 1,000 pixels with long headers made a body over 16 MiB, and nothing more was shipped.
- **Cause:** the recipe bounded a batch by lines only.
- **Fix:** `batch-bytes(4000000)`.
- **Test:** `tests/docs/test_shippers.py`, in the real programs.
- **Options and cost:** Dropping a batch at a 413 would lose it. A stuck shipper goes on once it has the setting.
