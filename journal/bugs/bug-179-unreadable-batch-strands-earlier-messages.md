# Bug 179: a damaged Kafka batch stranded the messages before it

## Who found it

A model that tested the fixes of billing and imports.

## How it showed

500 good messages and then a damaged batch: every run of `consume` ended with none counted. The error named only the bad offset,
so moving the group past it would have lost the 500.

## Cause

The new stop at an unreadable batch raised in the middle of a poll, which dropped all that the poll had brought. Its test had only
the flawed message in the poll.

## Fix

The poll returns what came before, and drops only that partition's later messages. The relay sends and commits, and then fails. If
it could not commit everything, the error says to run it again before any offset is moved; that also covers the stop at Avro.

## Test

`tests/loading/test_kafka_losses.py`: a poll with messages around the flaw, and a relay that commits up to it.

## Options and wrong guesses

Going on past the batch, as 0.3.0 did, loses its events unreported.

## Cost

None measured.
