# Bug 2240: after a restart, `consume` could not get past a rare key

- **Found by:** a model that wrote none of the code.
- **How it showed:** 25,000 impressions before the next conversion made every start exit with 1.
- **Cause:** each process looked anew for the keys that its flags name.
- **Fix:** a commit's metadata has a checksum of each key that has turned up. `--optional KEY` settles a first start.
- **Cost:** about 11 bytes of metadata for each key.
- **Test:** `tests/loading/test_kafka_restarts.py`.
- **What remains:** a member whose partitions have no commit yet needs `--optional`. Metadata of 0.7.0 first counted as proof, which was [bug 2282](bug-2282-old-offsets-opened-the-gate.md).
