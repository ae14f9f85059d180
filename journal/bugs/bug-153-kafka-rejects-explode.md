# Bug 153: each rejected event repeats its whole message

## Who found it

A model that tested the clients and connectors.

## How it showed

An array of 100 KB made 111 MB of rejects.

## Cause

Every reject's content was its message.

## Fix

Only the first of a message's rejects in a row has the content.

## Test

`tests/loading/test_kafka_losses.py::test_a_message_is_kept_once_however_many_of_its_events_are_rejected`, which failed before.
The tester's script held in its one run on the fix.

## Options and wrong guesses

Writing only the event would lose what mapping dropped.

## Cost

A reader of the rejects finds the content under the same partition and offset.
