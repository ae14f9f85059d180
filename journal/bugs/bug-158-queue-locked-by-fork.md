# A forked child kept the queue's lock

- **Status:** fixed.
- **Found by** a model that tested the clients.
- **How it showed:** after its parent crashed, the restarted program could not open the queue.
- **Cause:** `flock` belongs to the open file, which a fork shares.
- **Fix:** a child closes these descriptors as it is forked, and `close` unlocks before it closes.
- **Test:** `tests/client/test_queue_folder.py`.
- **Options and cost:** POSIX locks are not inherited, but would not exclude 0.3.0 or a second sender in one process. A
  fork from C that runs no Python hooks and no `exec` still inherits the lock.
