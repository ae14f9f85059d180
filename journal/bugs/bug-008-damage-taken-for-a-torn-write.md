# Damage in the last batch was taken for a torn write

**Found by** a model that tested the log, from a caveat in `docs/storage.md`. After a power cut, one bit was flipped in
the leader's last synced batch, and the other copy's disk was emptied. 100 of 200 saved events vanished, and status was empty.

**Cause.** `log/synced` is not synced, so after a power cut nothing says that the last batch was whole. Recovery cut it
off without a trace, and that disk then vouched for the log alone.

## Fix

The cut is remembered, as `torn` in every partition's head, until that replica is a voter again. An empty file `log/torn`
is synced before the cut, and stands in until the heads are durable, so a second crash forgets nothing. A tail of zeros is
preallocated space, and doesn't count.

In a takeover that has only disks to go by, a torn log vouches for a pair of voters only if the other disk is sound too.
That one may also be torn, so a plain power cut ends by itself even if it tears all three.

| Option, weighed on paper | Verdict |
|---|---|
| Sync the mark before acknowledging | Two syncs for each commit, and the mark can be lost or damaged too. |
| Mark every torn log as damaged | A power cut under load can tear two, and would then need `trust-disks`. |
| Tell a tear from damage by its bytes: a short file, or a sector of zeros | Damage can look like that too, and a file system that exposes stale blocks tears into garbage. Either guess can be wrong. It was added later, on top of the rule. |
| Bound the loss by the bad frames' headers, and go on if another log is as long | It would make the wait below rarer, but the header may be the damaged part. Not built. |

## Tests

`tests/storage/test_last_batch.py` flips bits in a body, a header and the magic, crashes again before any write, tears all
three logs of a real cluster twice, and tears one beside an emptied disk. `tests/log/test_takeover_rule.py` has the rule,
and `tests/simulator/test_witness.py` loses a real commit that way.

## Cost

- A power cut that really tears a log, together with an emptied or damaged disk, now waits for that disk or for
  `trust-disks`. It used to go on. Nothing on the disks tells it from the loss above.
- Heads have one more field, which is absent in older logs and then false.

## The same batch damaged on both disks

Both copies are then gone, and two torn logs vouched for each other. The witness exposes that unless the batch is newer than it,
and so does [the note of commits](bug-504-one-note-overruled.md) unless every machine has restarted.

"The bytes are those of a torn write" was only partly true. A torn write ends the file early, or leaves whole sectors as zeros. A bad frame with neither sign is now marked `garbled`,
and its disk doesn't count as sound. A wrong guess loses nothing: a power cut that really tears one log into garbage, and tears a second, now waits for `trust-disks`.
`test_two_disks_with_wrong_bytes_do_not_vouch_for_each_other` shows it.
The first version also marked bytes that are nothing like a frame. `test_torn_writes_on_all_three_disks_lose_nothing` then waited for ever, since it tears as a file system that exposes old blocks does.

## What remains

Both disks may zero a sector of that batch, cut it off, or garble a whole header. Then they hold the very bytes that a power cut just before the sync leaves, and that must end by itself.
A frame that has a sector of zeros of its own passes too. A mark with a second sync would tell these apart, at the price of two syncs in a row for every commit.
It was not built: disks that forget their last synced write would forget that mark first.
The rest had a test that was expected to fail. It went when the log's mark came to be synced.

**Later:** that reasoning was wrong, and [the second sync](../second-sync.md) was built. It replaced `log/torn` and `garbled`.
