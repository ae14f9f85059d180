# Bug 75: consume commits past Avro when JSON shares the poll

## Who found it

A model that tested the clients and connectors.

## How it showed

With JSON and Avro alternating, 15,000 Avro messages were rejected and committed, where the docs say that Avro stops it.

## Cause

On purpose: a stray message was not to stop a topic for good, so only an unbroken run of Avro held it back. But a reject keeps
such bytes only as escaped text, and a producer that moves to Avro loses all its events.

## Fix

Each partition is cut before its first such message. What was read until then is sent and committed, and the command exits with an
error that names the offset. A framed value counts as JSON only if it both begins and ends like JSON.

## Test

`tests/loading/test_kafka_losses.py::test_avro_among_json_stops_it_with_only_the_messages_before_committed`, which failed before.
The test that a stray message is passed over asserted the bug, and is gone.

## Options and wrong guesses

Going on with the JSON and never committing that partition would keep counts flowing, but each restart would read more again,
until Kafka deleted it.

## Cost

Availability: one such message stops the member until an operator moves the group's offset.
