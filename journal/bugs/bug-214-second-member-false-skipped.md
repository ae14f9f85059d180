# Bug 214: a new Kafka group's second member reports a false loss

## Who found it

A model that fixed the clients, from a lead.

## How it showed

In one process, against the mock: one member committed only one of its partitions. The next reported 100 messages of another as
skipped, which Kafka had deleted before the group began.

## Cause

A member takes a group with any commit for an old one, whose partitions without a commit began at offset 0.

## Fix

A new group's first commit also records where each assigned partition began that has brought nothing yet. And a member asks whether
its group is new as it starts, not a second later.

## Test

`test_a_new_groups_second_member_reports_nothing_that_was_deleted_before_the_first` in `tests/loading/test_kafka_losses.py`.

## Options and wrong guesses

Delaying the first commit until every partition has answered would let one dead broker hold all commits. With `auto.offset.reset=latest`
nothing extra is committed, since that would move the start, so there the false report remains possible.

## Cost

One more question to the brokers.
