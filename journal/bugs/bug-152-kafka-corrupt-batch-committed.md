# Bug 152: consume stalls without a clear reason at a batch that its client can't read

## Who found it

A model that tested the clients and connectors.

## How it showed

The lead was that `consume` commits past a corrupt batch. That did not repeat on the mock brokers. With `check.crcs=true` and one
flipped bit, it stalled and resent earlier messages, so `saved` kept rising, and only some reports named the cause.

## Cause

librdkafka reports such a batch as an error among the messages. That was kept as a passing trouble, and cleared by the next
message. If a broker or client did go on after it, the gap would pass for transaction markers.

## Fix

Those errors stop `consume`, which names the offset and commits nothing of that poll.

## Test

`tests/loading/test_kafka_losses.py::test_a_batch_that_the_library_could_not_read_stops_it`, which failed before. It feeds the
error in by hand. No real broker was available.

## Options and wrong guesses

I first believed the lead, and wrote this down as lost data. Counting the gap as `skipped` would keep it running, but another
replica or client may well be able to read the batch.

## Cost

Availability: the member stops until the batch can be read, or an operator moves the offset.
