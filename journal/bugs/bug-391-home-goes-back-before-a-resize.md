# Bug 391: a home that goes back to before a resize loses its stripes' events

## How it shows

All disks of a home go back to before a resize, and an operator runs `trust-disks --accept-loss`. In the simulator, 2 of 6 saved events were then counted,
although the other four were on the newer stripes' sound disks.

## Cause

Only the home's log says which stripes exist. It no longer names the newer ones, so its next layout ends them, and their logs are deleted.
The older stripes are gone already. The resize archived their events, but in files that the home has forgotten.

## The part that was silent

The loss was thought to cover only what came after the end of the home's copies. It also covers the older stripes' events that were gathered, but not yet archived, at that end.
A cursor from before the end stayed valid while its count fell from 2 to 1, and nothing marked those events' receipts as lost. Status warned only of later events.

That is fixed. The first round now notes those events as lost, so their cursors and receipts get errors. That alone was not enough:
if a step came before the round, it passed over the events. So steps wait for the note. Status now warns of this loss wherever it offers `trust-disks` for a partition that has been spread.

Without the operator's order, the partition waits.

## Fix

The published layout survives in the metadata store, and names the newer stripes. If it is older than an accepted loss, and names stripes that the home has
never opened, the home logs `Reclaimed` for them ([since replaced](bug-620-recovery-needed-level-6.md)). That is a plan which is draining already, so the usual moves of a resize follow: the home archives what it
has, and opens them. Like every stripe from before the loss they are *broken*. They take no more events, are gathered from their last `Released`, are archived and counted again, and are replaced.

A layout can name two such sets, since `Opened` is committed before it is published. The older set comes first. A set that was only planned is opened too, and holds nothing.
That also discards ids which it had loaded from forgotten files: they would have turned resends into duplicates of lost events.
The home publishes nothing until it has heard from them all, because only that layout keeps their logs.

| Rejected | Why |
|---|---|
| Keep the newer stripes in use | They have followed barriers that the home has forgotten, and remember the ids of lost events. |
| Have the stripes send their events again, as a client does | They would be refused as too old or counted as late, and it needs a sender with retries in the node. |

Events that a forgotten step archived, and that their stripe has dropped since, stay lost. So do those of one log.

## Two more faults of that kind

Both need a forgotten step, but no resize. They were found by reading.

- The home gathered such a stripe from its last `Released`, and took the gap for empty. Receipts for the gap were answered as counted, and earlier cursors
  stayed valid while counts fell. The stripe now reports the gap as lost.
- A restarted stripe could not get a fold, because it was ahead of its home's archive, which the home took for a sign that it was deposed. The home's
  step needed that stripe, so the partition stayed down.

## Tests

`tests/simulator/test_home_goes_back.py`, with every check of the oracle on. The oracle now undoes barriers and resizes, and lets a stripe drop only
the events that a lost record had archived. `going_back.py` takes a home back to a random moment amid resizes, once or twice, with its stripes restarted or running.
