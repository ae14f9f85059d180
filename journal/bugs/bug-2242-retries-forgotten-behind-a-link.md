# Bug 2242: `consume` forgot its retries if the file of rejects was a link

- **Found by:** a model that wrote none of the code.
- **How it showed:** after a restart, none of 100 waiting conversions counted.
- **Cause:** any symbolic link was taken for `/dev/stdout`, so the queue was in memory.
- **Fix:** only a name of an open descriptor is, by the test that the file of rejects uses.
- **Cost:** none.
- **Test:** the last test in `tests/loading/test_kafka_restarts.py`.
- **What remains:** nothing known.
