# Bug 1930: a hit was marked as queued before the name of the queue's folder was synced

## Who found it

A model that had written none of the code, by replaying the collector's system calls against a disk that keeps only what fsync(2) promises.

## How it showed

At a first start with two workers, the second marked 7 hits as queued before anyone had synced the folder above `--queue-dir`.
A power cut in that moment may take the whole queue. No loss was seen on ext4.

## Cause

A queue synced the parents of only those folders that it had made itself. The first worker made `--queue-dir`, and the second found it there.
A sender that was killed before its first sync left the same gap to the next one. The fault is older than the change that syncs a queue's folder less often: the test fails without that change too.

## Fix

A queue's first sync covers every folder above it that is on its disk, and that it may read and write.

## Test

`test_a_queue_does_not_rely_on_another_to_sync_the_folder_that_they_share` in `tests/client/test_queue_syncs.py`.

## Options and wrong guesses

I first synced each folder as it was made. Then a disk whose syncs fail kept a worker from starting, and so from redirecting clicks.
`test_a_hit_whose_sync_does_not_succeed_is_not_marked_but_is_kept` caught that.

## Cost

About 200 more syncs of folders for the eight queues that three starts of a collector opened, all at the start. Later syncs are unchanged.

## A second reading

Another model read the fix and the changed test, and found no fault. A `put` that races with `close()` is safe too: the paths of a sync that has not ended go into the next one.
