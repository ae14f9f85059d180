# Bug 840: takeovers and merges put off uploads to the bucket

Found by a model that wrote none of the code, from a test that failed while its nodes were paused at random.
A trickle of old events reached the bucket in none of 60 s, with the wait set to 20 s. The log showed five changes of leader, at most 16 s apart.
The manual promises that such records begin to arrive within three minutes. They stayed on three disks, so nothing was lost.

**Cause.** Small files wait 90 s for compaction, and only the leader's memory held since when. So each takeover started the wait again, and one late takeover broke the promise.

Reading showed a second way. The upload used a list that was up to 10 s old. If compaction had merged all of those files, it uploaded nothing, and started the wait again.

**Fix.** A new leader uploads what it finds waiting in its next round. The upload lists the files itself.

**Cost.** After a takeover or restart, a few files reach the bucket before they are merged. While files wait, a leader lists those on its disks twice in a round, not once.

**Test.** `tests/bucket/test_settling.py`. Four of its five cases fail without the fix.
