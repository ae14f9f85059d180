# Bug 971: a poll with a cursor can wait for the bulk connection to the leader

## Who found it

A model that wrote none of the code, in its record of five nodes under faults.

## How it showed

One poll of 14,856 took 2.0 s, against the promised second. It began 0.4 s after a cut link had healed. Events already passed that
link. A view's stream at the same gateway stayed stale until the poll ended, which suggests that the bulk connection was still dead.
The answer was right and fresh.

## Cause

The leader confirms a fetch by the small connection, which moves the cache to its position. The poll then lacks exact windows, and
their load goes by the bulk connection. `source.ask` turns to the replicas once, and for the cache's position, not the reader's cursor.
If none has reached that, the load waits for the leader, for up to 120 s. Polls in `PollChannel._loading` go to the standby only
while the small connection is in doubt.

The test shows this on a virtual clock. The record fits it, but doesn't say what the replicas answered.

## Fix

The load's own check of the bulk connection now puts that connection in doubt. Loading polls with a cursor are then passed on, two in each review, and ask the replicas at their own cursors without waiting again.
The check tells a dead connection from a busy worker, since the leader's loop answers it. Many polls that load at once still take turns.

## Other options

- Asking the replicas again would help once they catch up. It takes over a second, and changes every read with a cursor.
- A deadline for loading polls can't tell a dead connection from a busy worker. Under overload, polls would repeat their loads.
- Sending them to the standby while the bulk connection is in doubt is not enough. The leader would fill the standby's cache too,
  so its fetches would have to avoid the leader.

## Wrong guesses

A dead bulk connection alone is not enough: with a replica at the cache's position, the answer takes 0.65 s. Nor does a poll without
a cursor hold it up.

Polls of views also took seconds on a host that lacked CPU. That was not reproduced.

## Test

`tests/serving/test_dead_bulk_connection.py`.
