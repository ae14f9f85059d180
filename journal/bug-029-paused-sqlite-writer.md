# Under SQLite, a node that is paused in a write blocks every takeover

- **Status:** open. No fix has been tried yet.
- **Found by** a model that read the docs, the journal and the code.
- **How it shows:** Under `kestrel up` without etcd, a node that is paused in the middle of a metadata write blocks
  every takeover until it resumes.
- **Suspected cause:** SQLite has one write lock, which nobody can take from its holder (`meta/sqlite.py`).
- **Test:** `tests/known_bugs/test_029_paused_sqlite_writer.py`, expected to fail. The leader takes that lock and stops
  itself, since a real pause hit the moment only 3 times in 2,000.
