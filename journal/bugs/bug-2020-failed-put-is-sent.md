# Bug 2020: a `put` that raises is sent anyway

- **Found by** a model that wrote none of the code.
- **How it showed.** The queue's disk failed its syncs. The caller logged each hit again under a new id, and both counted.
- **Cause.** `put` added the event to the queue, and only then synced it. Nothing took it out again, and it could leave before the sync had ended.
- **Fix.** A batch doesn't leave while one of its `put`s waits for a sync. If that fails, the event's line is overwritten with empty lines, which every
  release skips. If even that fails, the sender remembers to leave it out.
- **Not chosen.** `put` could have waited for the cluster's answer instead. With the cluster down as well, it would still have had to raise for an event that it keeps.
- **Cost.** A batch with a `put` leaves up to one sync later. `offer` is unchanged.
- **Test.** `test_a_put_that_raises_is_never_sent` in `tests/client/test_queue_syncs.py`. The fake disk of `test_a_failed_sync_fails_every_put_that_waited_for_it`
  waited for three waiting events in every sync. It now does so only in the sync that fails, since the three are then withdrawn.
- **What remains.** The failing disk may keep the line and lose its erasure, in a power cut before the next good sync. The collector still sends hits whose sync
  failed: nobody would send them again, and their ids are fixed, so a repeat counts once.
