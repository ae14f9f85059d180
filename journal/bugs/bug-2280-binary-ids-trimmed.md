# Bug 2280: a topic's binary ids were trimmed as text

- **Found by:** a model that wrote none of the code. No release has it.
- **How it showed:** of 1,000 ids that held an 8-byte counter, 40 were rejected. With `--clean`, 964 counted and none was listed.
- **Cause:** bytes that happen to be UTF-8 are read as text, and cleaning trimmed those that are white space.
- **Fix:** in a topic's `id` and `user`, bytes that trimming would change become hexadecimal. Doing so for all unprintable bytes was the other option, but would spell every small counter otherwise than Parquet does.
- **Cost:** those ids are spelled otherwise in a topic than in Parquet.
- **Test:** `test_binary_ids_and_users_stay_distinct` in `tests/loading/test_protobuf_values.py`.
- **What remains:** Parquet's binary columns are still trimmed, as in 0.7.0, unless `--verbatim` is given. Stored ids and digests depend on that reading. See `tests/known_bugs/test_2280_binary_ids_in_parquet.py`.
