# Bug 151: consume can't start with Kafka 4's group protocol

## Who found it

A model that tested the clients and connectors.

## How it showed

With `group.protocol=consumer`, librdkafka refused the settings.

## Cause

Kestrel always set `session.timeout.ms`, which under that protocol belongs to the brokers.

## Fix

That default is set only for the classic protocol.

## Test

`tests/loading/test_kafka_losses.py::test_it_starts_with_the_group_protocol_of_kafka_4`, which failed before. The tester's script
held in its one run on the fix.

## Options and wrong guesses

None were tried. It was run against mock brokers only.

## Cost

None.
