# Under SQLite, a node that is paused in a write blocks every takeover

- **Status:** open. No fix has been tried yet.
- **Found by** a model that read the docs, the journal and the code.
- **How it shows:** Under `kestrel up` without etcd, a node that is paused in the middle of a metadata write blocks
  every takeover until it resumes.
- **Suspected cause:** SQLite has one write lock, which nobody can take from its holder (`meta/sqlite.py`).
- **Test:** `tests/known_bugs/test_029_paused_sqlite_writer.py`, expected to fail. The leader takes that lock and stops
  itself, since a real pause hit the moment only 3 times in 2,000.

## Options, weighed on paper only

| Option | Verdict |
|---|---|
| Break the lock | SQLite's lock is the kernel's, and ends only with its holder. Killing or resuming a node that an operator has paused is worse than waiting. |
| The supervisor writes for all nodes | `kestrel node --sqlite` runs without one, and it would become the process that must not pause. |
| Each node writes through a child in a session of its own | It would survive a signal to the node or its group, but not one to all its descendants, or a frozen cgroup. It costs a process for each node. The most promising, and not built. |
