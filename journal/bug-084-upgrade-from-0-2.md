# Bug 84: two risks of the upgrade from 0.2.0

## Who found it

A model that read the docs, the journal and the code.

## How it showed

An epoch that 0.2.0 had staged could be activated after a newer block, and lifted it. And `consume --make-ids` counts twice what
both releases read.

## Cause

0.2.0's orders don't record the rules that they were made from, and its ids for Kafka's messages were made differently.

## Fix

Such an order is refused if it lacks or changes any rule that is in force.

The ids are open. 0.3.0 was released with its ids, so they must stay. A consumer would have to give the old ids to exactly the
messages that 0.2.0 sent and did not commit, and nothing records which those are, or which release made a commit.

## Test

`tests/compatibility/test_old_orders.py`, and `tests/known_bugs/test_084_upgrade_from_0_2.py` for the ids.

## Options and wrong guesses

For the ids, three ways were weighed, and none was built:

- Marking commits from now on. Neither 0.2.0 nor 0.3.0 marks its own, so refusing an unmarked commit would stop every group of 0.3.0.
  Its operator could not act on the refusal either, except by trusting that the last stop was clean.
- Sending both ids. Each counts unless it was sent before, and at most one was.
- Looking for the old ids in the log. That works only with an admin's token, and 0.2.0's manual gives a consumer an ingest token,
  which may learn nothing of the log.

Refusing every old staged order is simpler, but most lift nothing, and a staged replay can be hours of work.

## Cost

An old order that was meant to lift a rule must be made again.
