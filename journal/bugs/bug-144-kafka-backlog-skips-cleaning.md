# Bug 144: a large poll of Kafka skips the cleaning of names

## Who found it

A model that tested the clients and connectors.

## How it showed

600 messages of 1,000 events, for an advertiser with a no-break space, were consumed as they came and then again as a backlog.
1,200,000 were counted, under two spellings.

## Cause

Names are cleaned in the events that the cluster's decoder accepts. That decoder refuses a body of over 250,000 events, and the
refusal was read as every event being invalid, so none was cleaned. They were then sent in smaller requests, and saved.

## Fix

`loading/decoded.py` decodes any number of events, a request's worth at a time.

## Test

`tests/loading/test_kafka_losses.py::test_names_are_cleaned_however_many_events_one_poll_brings`, which failed before. The
tester's script held in its one run on the fix.

## Options and wrong guesses

Smaller polls wouldn't do, since one message can hold that many. The check for garbled names and the search for duplicates use the
same function, and had the same hole.

## Cost

None.
