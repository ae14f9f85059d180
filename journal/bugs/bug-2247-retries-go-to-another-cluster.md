# Bug 2247: a consumer sent another group's retries to its own cluster

- **Found by:** a model that wrote none of the code.
- **How it showed:** 100 conversions that waited for production went to a test cluster.
- **Cause:** a consumer took over every free queue in a folder that is named only after the topic.
- **Fix:** a queue's name has a hash of its group, and only that group opens it.
- **Cost:** a renamed group leaves its queue behind. Its events are in the file of rejects.
- **Test:** the last test in `tests/loading/test_kafka_restarts.py`.
- **What remains:** a queue of 0.7.0 names no group, so the first consumer to start empties it. Groups of one name on two Kafka clusters need their own `--rejects`.
