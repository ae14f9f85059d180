# Bug 542: a checkpoint over 256 MiB crashed each leader in turn

**Who found it.** A model that wrote none of the code.

**How it showed.** A spread partition had eight views with long keys, and 200,000 events. When a node came back, its leaders
crashed 12 times in 45 s: "a message of 416328749 bytes is over the limit".

**Cause.** The home's checkpoint held the whole sum of the stripes' counts, and travels as one message. `Network.send` raised
inside the pump of all replicas, and that ends a node.

## The fix

- **A checkpoint leaves out a sum of over 8 MiB.** A replica that needs a fast path borrows the sum from another, a piece in each call.
  Meanwhile it notes the further records, and keeps those after the lender's position.
- **If no replica has it, the leader has it counted again** from the stripes' archives, as after a restore.
- **A stripe's counts of a minute travel in pieces too.** By reading, one reply of over 256 MiB would have stopped closings for good.
- **A message that can't be encoded is dropped and logged,** and a bundle's size now counts its checkpoints.

| Rejected | Why |
|---|---|
| Send the checkpoint in pieces | The write-ahead log writes it again at each election, and with each file that it deletes. |
| Always count again | Every restart of a planned leader would make open windows unreadable for a while. |
| Keep the sum in replicated files | It would need copies, repair and a way to accept their loss, for data that can be recomputed. |

## What failed

At first the recount never ended after all nodes had restarted. The worker's reply of 400 MB held the leader's loop for 452 and
291 ms, so it was replaced, and the next began again. Long bytes in a large reply now cross the loop one at a time.

In the first run with the fix, one node ended while the events were being sent. That run's logs were not kept, and the cause is unknown.
It ran under `benchmarks/turns`, and before workers' replies were cut up. It did not recur in twelve further runs of that load.

## What it cost

When all three nodes restarted together, the open windows were readable again after 42 to 44 s, in three runs on a busy
machine. One node's restart cost readers 0.3 to 1.3 s.

Below level 6, the checkpoint must be one that 0.5.0 reads, so it has the whole sum. One of over 240 MiB is not sent, and
a node that needs it waits until it shrinks.

## Tests

`tests/timeline/test_many_rows.py`, `tests/simulator/test_many_rows.py` and the last two tests of `tests/net/test_rpc.py`.
The finder's script waits for a large checkpoint, so it was run without that wait, and with restarts of each node and of all.
