# The disk queue lost its last 0.1 s at a power cut

- **Status:** fixed.
- **Found by** a model that tested the clients.
- **How it showed:** the sync came 25 to 55 ms after `put` returned.
- **Cause:** the queue was synced by a timer. A new queue's own folder was not synced into its parent at all.
- **Fix:** `put` returns once a sync that began after its write has ended. Callers that wait together share one. If any sync
  has failed since the write, it raises, since Linux reports a lost write only once. `flush` and `close` sync however they end.
- **Test:** `tests/client/test_queue_syncs.py`, on a disk that keeps only synced bytes and names; `test_queue_folder.py`.
- **Options and cost:** In 2 s on a busy machine, one thread put 690 events a second and 16 threads 1,850, where `offer` took
  65,000. `offer` promises never to wait, so it still returns before the sync; `flush` after a run of them is the fast way.
  The blocking `put` syncs on its caller's thread, so that `on_rejected` can still call it. A first version of `close` synced
  before it stopped the sender, so that `close(timeout=0)` went on sending; two tests caught it.
- **Against 0.3.0:** its manual promised a sync every 0.1 s, and no rate. A thread that put 133 events a second, one ad server's
  share, kept up. At 2,000 a second it fell behind, taking 7.9 s for 5 s of events, and all 10,000 counted. So `put` stays as it
  is: going back would lose events that it had confirmed, and the changelog gives the step to `offer`.
