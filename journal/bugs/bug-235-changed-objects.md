# Bug 235: `cluster wait` passed with other bytes in an object

## Who found it

A model that read the fix of bug 10. The model that fixed files reproduced it.

## How it showed

An archive's object was overwritten with one bit flipped. `cluster wait` exited with 0, whether or not the cluster had been
running at the time.

## Cause

The census compared names and sizes. Only the scrub read objects, and a pass takes about as long as retention. What it had found
was forgotten at the next change of leader.

## Fix

An object counts as sound only under an ETag with which it has been read through (`files/verified.py`). Leaders read any other at
once, the census waits for that, and nothing that such an object succeeded is deleted meanwhile. The bucket keeps the list, so it
outlasts leaders. Where there is no list yet, as after the upgrade, the objects count as they are.

## Test

`tests/bucket/test_changed_objects.py`. Both cases of its first test failed before.

## Options and wrong guesses

Reading every object in each wait, as for disks, would fetch the whole history for each step of a rolling restart. A list in
memory would do the same after each takeover. So bytes that rot inside a store, under the same ETag, are still found only by the
scrub. Losing a machine takes no copy of those.

I expected a lost object to pass once a damaged copy was put back. It didn't, and that test passed before the fix too.

## Cost

A HEAD request for each upload, and a write of `verified/PARTITION` for each batch, with about 20 bytes for each object. An object
that is written again with the same bytes may get another ETag, and is then read once more.
