# An unreadable log file was given up too soon

**Found by** a model that tested the log, from a remark in `failed-reads.md`. All nodes crashed, the leader's newest log file
could not be read, and the other disk with the last commit had gone back. 100 of 200 saved events vanished in silence,
although the file still held them.

**Cause.** After 30 s a node set such a file aside if the other replicas merely answered. It then replied to the takeover
like a damaged disk, and beside a damaged disk one that looks sound is believed.

## Fix

The node opens no log, and so answers no takeover, until each of its partitions is shown not to need the file. It tries
the file again each second meanwhile. Either is enough:

- The leader has seen both other replicas sync a record that was written after the question.
- Later files hold a head of the partition, and so bound what the file can hold; and another replica's log, in the
  current term, reaches that bound.

| Option, weighed on paper | Verdict |
|---|---|
| Set the file aside, and remember in the heads that it may come back | The file may hold the latest heads, which those written meanwhile would override. Reading it again would need a merge of two histories. |
| Always wait for a working leader | Simpler, but one bad sector in an old file would stop a partition after each power cut. |

## The same mistake beside it

Records beyond a hole in a log are joined up once a peer has filled the hole. But the replica said "they may grow back"
only when the hole was already full. A quick candidate sealed before that, on the word of an outdated disk, and dropped
records that were readable. A flipped bit was enough. A takeover now waits until such a log has been filled up to the
longest one. My first test of this passed without the fix, because the damaged replica was the candidate, and joined up its own log.

## Tests

- `tests/node/test_unreadable_log.py`: the newest file is waited for, until it is repaired or the loss is accepted, and an older one is not.
- `test_records_beyond_a_hole_are_joined_up_although_an_outdated_disk_looks_sound` in `tests/simulator/test_witness.py`.
- A test in `tests/storage/test_failing_calls.py` expected a node to give up its whole log after a crash of all, which is this bug.
  It now demands the wait, and then that the file is set aside while the other two save.

## Cost

After a crash of all three, an unreadable newest file stops the node's partitions, like a dead machine. Status lists the
node as down, and its own log says why.
