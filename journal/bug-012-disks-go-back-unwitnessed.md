# Disks that all go back to a time when etcd was down look sound

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "core".
- **How it shows:** If all of a partition's disks go back to a time when etcd was down, the events saved since then
  vanish with no alarm.
- **Suspected cause:** only the metadata store witnesses a log's position, and it was down (`log/candidate.py`). A
  gateway that saw the later records is not asked.
- **Test:** `tests/known_bugs/test_012_disks_go_back_unwitnessed.py`, expected to fail. A node that is only a gateway
  survives, and has acknowledged the lost events.
