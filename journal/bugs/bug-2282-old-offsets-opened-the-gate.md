# Bug 2282: offsets that 0.7.0 wrote passed for proof of any key

- **Found by:** a model that wrote none of the code. No release has it.
- **How it showed:** an upgraded consumer whose `--amount` named a path that no longer exists committed 100 clicks without prices, in silence.
- **Cause:** the fix of bug 2240 took metadata without `keys` as proof of every missing key. But 0.7.0 never waited for `--amount` or `--key`, and its flags may have been others.
- **Fix:** only keys that a commit notes count as proved.
- **Cost:** a rare key may need `--optional` at the first start after the upgrade.
- **Test:** `test_a_commit_that_notes_no_keys_proves_none` in `tests/loading/test_kafka_restarts.py`. It replaces a test that asserted the wrong default.
- **What remains:** nothing known.
