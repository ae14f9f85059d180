# Status is clean while one machine is left on the former `--archive`

- **Status:** open. No fix has been tried.
- **Found by** a model that tested operations.
- **How it shows:** two of three nodes were restarted with a new bucket. The third led the partition, so nothing was copied,
  and `cluster wait` and `status --check` passed. Emptying the former bucket then took the raw records of 1,000 saved events,
  in two runs of two. With all three nodes changed, nothing was lost.
- **Suspected cause:** `files/objects.py` compares objects only with the leader's own setting, and no report carries a node's
  `--archive`. By the code, such a leader also moves copied objects back.
- **Right:** status warns, and `cluster wait` fails, while nodes differ in `--archive`.
- **Test:** `tests/known_bugs/test_168_archive_settings_differ.py`, expected to fail. It passes if a takeover happens to move the objects.
