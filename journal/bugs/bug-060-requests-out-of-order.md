# Bug 60: a connection's requests don't keep their order

## Who found it

A model that tested the log, takeovers and ingest.

## How it showed

A small request passed a body of over 1 MiB, so the second copy of an id was counted. Across a takeover, later requests passed
those that had gone to the old leader.

## Cause

Large bodies, and compressed or junk ones that turn out large, are decoded on a thread and sent piece by piece, beside the turns
of small ones. The dispatcher sent new batches to a new leader at once, and took the old ones back 0.1 s later. A node that gained
the lead between two parts in flight sent back the first and wrote the second.

## Fix

A request waits while a large body of its connection is under way, and the connection is not read meanwhile. A large body behind
other requests goes through the same queue as they do before it branches off.

A partition's batches in flight all belong to one session and one series. A batch that has to be sent again ends the series, and
nothing is sent until the others have come back. A node that has sent a part back also sends back the rest of its series.

## Test

`tests/gateway/test_order.py`: pipelines of small, large, compressed and junk bodies, and 40 seeded runs of the dispatcher against
two nodes whose lead keeps moving. All failed before. With only the dispatcher's half of the fix 30 of the 40 fail, and with only
the node's half all 40.

## Options and wrong guesses

Running one request of a connection at a time is simplest, but a pipelining sender would then get one request through for each
turn of 50 ms. Waiting for the first answer of a new leader before sending more needs no change to the protocol, but leaves a node
that steps down and comes back. My first model of a node was slower than the resends, and its runs never ended.

## Cost

After a takeover, a partition's new events wait up to 0.1 s and one review for those in flight. Each part carries one more number.
A pipeline stands still behind a large body.
