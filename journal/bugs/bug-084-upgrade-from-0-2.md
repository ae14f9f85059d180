# Bug 84: two risks of the upgrade from 0.2.0

## Who found it

A model that read the docs, the journal and the code.

## How it showed

An epoch that 0.2.0 had staged could be activated after a newer block, and lifted it. And `consume --make-ids` counted twice what
both releases read. With 0.2.0's consumer killed and its cluster upgraded to 0.3.0, 30,010 messages counted 34,010.

## Cause

0.2.0's orders don't record the rules that they were made from, and its ids for Kafka's messages were made differently.

## Fix

Such an order is refused if it lacks or changes any rule that is in force.

The ids are fixed for an admin's token. The consumer asks `POST /v1/saved-ids` for the events that have 0.2.0's ids for its topic,
in the advertisers' minutes of its messages. Where one agrees with a message's event in place, time, campaign and user, it sends
the old id. It does so for all that a partition held when it was assigned. Later commits carry a mark in their metadata, and a
partition with a marked commit is not searched. A rewind erases the mark. The same upgrade to this release counted 30,010.

## Test

`tests/compatibility/test_old_orders.py` and `tests/loading/test_former_ids.py`.
`tests/known_bugs/test_084_upgrade_from_0_2.py`, with an ingest token, is expected to fail.

## Options and wrong guesses

- Refusing a commit without the mark would stop every group of 0.3.0, which marks none either.
- Sending both ids counts an event twice, since at most one was sent.
- Using the old ids up to some offset would count twice what 0.3.0 has sent there.
- Refusing every old staged order is simpler, but most lift nothing, and a staged replay can be hours of work.

## Cost

An old order that was meant to lift a rule must be made again. A group's first backlog under this release is slower: 200,000
messages took 11.0 and 11.9 s from the command's start, and 7.8 s twice without the search, on two cores shared with the cluster.
Those messages wait while their advertisers' logs can't be read.

## Given up

For an ingest token, the search above was tried, and gets 403. Such a consumer goes on as before. It can't decide by itself: 0.2.0
and 0.3.0 leave the same commit in Kafka, and ingest answers a duplicate as it does a new event. Letting that token search would let
any ad server test guesses about others' events, which `test_no_endpoint_tells_one_advertiser_of_another` forbids.

Stopping at that 403 was tried too, and undone. It counts nothing twice, but a new group that 0.2.0 never touched then can't start:
`test_an_ingest_token_still_consumes` failed. A group without a commit can't be spared, since 0.2.0 may have died before its first.

One fix is left to try, and was not built: the consumer sends both ids, and the gateway searches and chooses without saying which.
That puts reads of the archive into the ingest processes, and an answer's delay would still show an advertiser's volume.

## Closed in 0.5.0

The search for 0.2.0's ids is deleted. Only a consumer that is killed leaves sent messages uncommitted, so the upgrade step is to stop
0.2.0's consumers cleanly, and not to rewind the group to before that point. That holds for every kind of token.
