# Bug 941: a sender's `stats` counted some events twice

- **Found by:** a model that wrote none of the code.
- **How it showed:** `waiting` was once 217,673, of 200,000 events taken.
- **Cause:** leftovers are copied to the retries, and the originals stay until the copies are synced. Meanwhile both counted.
- **Fix:** `stats` leaves out the copies until then. It costs nothing.
- **Test:** `tests/client/test_stats.py`.
