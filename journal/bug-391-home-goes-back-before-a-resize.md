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

Without the operator's order, the partition waits. In one simulated run, the newer stripe acknowledged no event after the order. All nodes had been restarted in that run, so a stripe that keeps running is untested.

## The fix that is left to try

The published layout names the newer stripes, and it survives in the metadata store. After an accepted loss, the home could adopt them as broken stripes, gather
each from its last `Released`, archive that, and only then replace them. This needs a new record, since those stripes follow barriers that the home has forgotten.
Events in the forgotten files would still be lost, as they are on one log.

## Tests

`tests/known_bugs/test_391_home_goes_back_before_a_resize.py` shows the loss. `tests/simulator/test_home_goes_back.py` checks that it is not silent.
The oracle doesn't model this loss, so that test checks the counts after it by itself.
