# Bug 340: live events from a sender that keeps its order did not stop a leap of the clocks

## Who found it

A model that tested the core.

## How it showed

Live events were piped into `kestrel send` while nodes on SQLite restarted three hours ahead. After 14 s, 169 future minutes were
exact for good.

## Cause

Such a sender repeats its first refused batch, so the times that the leader hears stand still, as those of a backlog after real
downtime do.

## Fix

After a second without a success, the client states its clock in the header `Date`. Gateways pass on to the leader of partition 0
whether refused senders' clocks are far behind their own or like them (`ingest/stated_clocks.py`). Doubting leaders wait while
some are behind and none is alike, for an hour at most. A sender that states nothing and repeats one batch still shows no time,
which belongs to bug 25.

## Test

`tests/node/test_other_clocks.py`, with a stuck sender, and with a slow one beside a right one. The tester's script holds.

## Options and wrong guesses

A `Date` on every request would make every head differ, and the server remembers parsed heads. The first form kept an idle
partition waiting for a minute after the clocks were set right, since other witnesses were still heeded once the gap had become
small. They now count only while it is over ten minutes.

## Cost

After real downtime, a cluster whose only refused senders are over ten minutes slow waits for up to an hour.
