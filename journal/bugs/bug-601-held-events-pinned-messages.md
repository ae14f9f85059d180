# Bug 601: a consumer's held events kept whole messages in memory

- **Found by:** a model that wrote none of the code.
- **How it showed:** with one partition down, 15,000 held events took 1,557 MiB, though the limit is 256 MiB.
- **Cause:** each kept its message for the file of rejects, but was charged as if that held no other event. No release had this.
- **Fix:** it keeps only the offset.
- **Cost:** if the event is rejected later, the file has the event in place of the message.
- **Test:** `tests/loading/test_kafka_refusals.py`.
