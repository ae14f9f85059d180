# Bug 76: deletions go unreported where no offset was committed

## Who found it

A model that tested the clients and connectors.

## How it showed

A new topic under a pattern was read during an outage, and its messages were deleted before a restart. `skipped` stayed 0.

## Cause

A deletion is seen as a gap after the committed offset. Without one there was no gap.

## Fix

A partition's first offset is committed as soon as it is read, which needs no cluster. A partition without a committed offset is
taken to begin at 0, unless the whole group was new when the member started: then it begins where it did at that time.

## Test

`tests/loading/test_kafka_losses.py`: a topic that overflows while no member runs, and a new group that is refused and restarted.
Both failed before.

## Options and wrong guesses

Committing the first offset alone misses a topic that fills while `consume` is down. Always counting from 0 would greet every new
group on an old topic with a false alarm. What remains errs towards reporting: widening a pattern to an old topic reports that
topic's deleted past.

## Cost

One request for metadata and two for offsets at the start.
