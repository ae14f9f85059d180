# A lost object's copy is ignored on a node without a replica

- **Status:** open. No fix has been tried.
- **Found by** a model that tested operations.
- **How it shows:** on four nodes with a bucket, a lost object's copy was put into `files/` on the node that had no replica.
  The file was still lost 150 s later, and `accept-loss` was granted. Neither status nor `/healthz` says which node to choose.
- **Suspected cause:** `_upload` in `files/replicator.py` asks only the file's holders, of which an object has none, or else
  the replicas. The leader learns of the copy when garbage is collected, and keeps it, but doesn't use it.
- **Way round:** put the copy into the bucket, or on a replica.
- **Test:** `tests/known_bugs/test_169_put_back_without_replica.py`, expected to fail. With the copy on a replica, it passes.
