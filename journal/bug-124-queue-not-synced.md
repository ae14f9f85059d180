# The disk queue loses its last 0.1 s at a power cut

- **Status:** partly fixed.
- **Found by** a model that tested the clients.
- **How it showed:** the sync came 25 to 55 ms after `put` returned.
- **Cause:** the queue is synced by a timer.
- **Fix:** `flush` syncs however it ends, and `close` syncs and closes every backlog even if one fails. `put` and
  `offer` still return before the sync.
- **Test:** `tests/client/test_queue_folder.py`; for `put`, `tests/known_bugs/test_124_queue_not_synced.py`, expected to
  fail.
- **Options and cost:** A sync in each `put` would limit a thread to one event for each sync of the disk. That was not
  built or measured. A first version synced inside `close` before it stopped the sender, so that `close(timeout=0)` went
  on sending; two tests caught it.
