# Bug 2240: after a restart, `consume` could not get past a rare key

- **Found by:** a model that wrote none of the code.
- **How it showed:** 25,000 impressions before the next conversion made every start exit with 1.
- **Cause:** each process looked anew for the keys that its flags name.
- **Fix:** a commit's metadata has a checksum of each key that has turned up. Metadata of 0.7.0 counts as proof. `--optional KEY` settles a first start.
- **Cost:** about 11 bytes of metadata for each key.
- **Test:** `tests/loading/test_kafka_restarts.py`.
- **What remains:** a member whose partitions have no commit yet needs `--optional`. A key that is mistyped in the very step of the upgrade from 0.7.0 is not noticed.
