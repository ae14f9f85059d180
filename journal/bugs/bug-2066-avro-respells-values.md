# Bug 2066: Avro's uuid was respelled, and nanosecond times were rejected

- **Found by:** a model that wrote none of the code.
- **How it showed:** 100 clicks that also came through the API counted as 200 under `--verbatim`. Events with `timestamp-nanos` were rejected and committed.
- **Cause:** fastavro's readers of logical types were left on. One parses a UUID, and there is none for nanoseconds.
- **Fix:** texts and bytes lose their logical types, except `decimal`. Nanoseconds become a time. A `--time-format` that names a unit also takes such a time, so a consumer that was given `ns` goes on working.
- **Cost:** an id in capitals that 0.7.0 sent in small letters counts again if its message is read again.
- **Test:** `test_avro_yields_a_uuid_as_written_and_nanoseconds_as_a_time` in `tests/loading/test_kafka_formats.py`, and `test_every_format.py`.
- **What remains:** `local-timestamp-nanos` needs `--tz`, also beside `--time-format ns`, with which 0.7.0 took it for UTC. Without it, those events are rejected.
