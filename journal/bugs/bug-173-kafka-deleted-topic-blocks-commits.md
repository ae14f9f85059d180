# Bug 173: a deleted topic blocks every commit

## Who found it

A model that tested the clients and connectors.

## How it showed

A topic of the pattern was deleted just after its first messages were read. From then on nothing was committed for any topic.

## Cause

A commit waits until the brokers have said whether each gap was a deletion, and they never answer for a topic that is gone.

## Fix

When that question fails, the gaps of topics that the brokers no longer list are dropped.

## Test

`tests/loading/test_kafka_losses.py::test_a_topic_that_was_deleted_holds_up_no_commit`, which failed before.

## Options and wrong guesses

Dropping a gap after some failures would hide a real deletion during an outage of the brokers.

## Cost

Unread messages of a deleted topic are not reported: their number can't be known.
