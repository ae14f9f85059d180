# Bug 152: consume commits past a batch that its client can't read

## Who found it

A model that tested the clients and connectors.

## How it showed

One flipped bit in the middle of three batches: 100 events were named nowhere, and committed.

## Cause

librdkafka reports such a batch and goes on. The report was kept as a passing trouble, and the gap taken for transaction markers.

## Fix

Those errors stop `consume`, which names the offset and commits nothing of that poll.

## Test

`tests/loading/test_kafka_losses.py::test_a_batch_that_the_library_could_not_read_stops_it`, which failed before. The tester's
script held in its one run on the fix.

## Options and wrong guesses

Counting the gap as `skipped` would keep it running, but another replica or another client may well be able to read the batch.

## Cost

Availability: the member stops until the batch can be read, or an operator moves the offset.
