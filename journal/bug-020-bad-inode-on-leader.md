# One bad inode on the leader makes exact counts unreadable

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "ageing".
- **How it shows:** If the leader's file system can't look up one block of counts, those counts stay unreadable,
  although two replicas have sound copies.
- **Suspected cause:** only a missing file counts as absent, and any other error of `stat` is passed on
  (`storage/store.py`).
- **Test:** `tests/known_bugs/test_020_bad_inode_on_leader.py`, expected to fail. On the leader, `stat` and `open` of
  that file fail as they do on a damaged inode.
