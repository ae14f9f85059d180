# Bug 2065: an address in bytes, or a column named UserAgent, escaped its block

- **Found by:** a model that wrote none of the code.
- **How it showed:** 100 of 100 blocked clicks were billable.
- **Cause:** a topic's bytes became Base64 before anything knew their field. `UserAgent` had another key than `User Agent`.
- **Fix:** Avro and Protobuf yield their bytes as they are, and Parquet's reader of bytes takes them from there. `UserAgent` fills `user_agent`. Its key stays as it was, since sources store digests of keys.
- **Cost:** ids, names and users that a topic has as bytes are spelled otherwise than in 0.7.0. Messages with bytes are walked in Python.
- **Test:** `test_bytes_are_read_by_the_field_that_they_go_to` in `tests/loading/test_kafka_formats.py`, `test_a_user_agent_is_found_without_a_space`, and `test_every_format.py`.
- **What remains:** an address that was cut to three bytes is no address, as in Parquet.
