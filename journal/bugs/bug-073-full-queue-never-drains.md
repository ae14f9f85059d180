# A queue that had filled its disk could not drain

- **Status:** fixed.
- **Found by** a model that tested the clients.
- **How it showed:** each new sender died with ENOSPC.
- **Cause:** pending and refused events are copied to another file before their first is deleted.
- **Fix:** a copy that can't be written stays in memory. Each file counts the batches that need it, so the original
  stays until that copy has its outcome, as it does if the copy can't be synced.
- **Test:** `tests/client/test_full_disk.py`.
- **Options and cost:** Reserved room would not free queues that are full already. Resending whole batches would count
  events twice in `stats`. With a full disk, memory can grow to `buffer_bytes`, and a crash repeats the kept files'
  other events, which count once.
