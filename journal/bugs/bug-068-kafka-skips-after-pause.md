# Bug 68: consume loses a message of each quiet partition after an outage

## Who found it

A model that read the code against HTTP, etcd and Kafka.

## How it showed

With `confluent-kafka` 2.3, an outage of the cluster paused reading. Each partition that was at its end resumed one offset too
far, and the gap was committed.

## Cause

librdkafka from 2.2 counts an end-of-partition event as a message in its batch call (its issue 4844, fixed by pull request 5213).
Kestrel can't tell that gap from a transaction's marker.

## Fix

The lowest allowed version is 2.13.2. An upgrade of Kestrel alone doesn't enforce an extra's versions, so `consume` also refuses
an older library at its start. CI runs the Kafka tests with the lowest version too.

## Test

`tests/loading/test_kafka_losses.py::test_a_partition_that_was_paused_at_its_end_resumes_with_its_next_message` fails with 2.13.0
(it gets offsets 3 and 4, not 2), and passes with 2.13.2 and 2.16.2. Two more tests there have the refusal and the unreadable
batches.

## Options and wrong guesses

Seeking to the expected offset at each resume would work around it. That is code only for old libraries, and seeking has had its
own races with the batch call.

## Cost

Users with an older `confluent-kafka` must upgrade it.
