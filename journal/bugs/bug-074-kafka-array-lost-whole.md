# Bug 74: one cut emoji makes consume reject a whole array

## Who found it

A model that tested the clients and connectors.

## How it showed

Half a surrogate pair in one of 500 events' optional fields: the API saved 500, and `consume` none.

## Cause

Arrays were split by a strict JSON decoder. When it failed, the message was treated as NDJSON, and its one line rejected. A raw control character, deep nesting, and an indented single object went the same way.

## Fix

Messages are split by their brackets and strings alone, and the cluster's decoder judges each event. A line end inside an item
becomes a tab, which means the same between values and is as wrong inside a string. A message's content is now written with only
its first reject: an array of 100 KB had made 111 MB of rejects.

## Test

`tests/loading/test_kafka_losses.py::test_a_flaw_in_one_event_of_a_message_costs_what_it_would_in_the_api` compares with the
cluster's own decoder; 16 of its 20 cases failed before.

## Options and wrong guesses

Mending the text before the strict decoder would hide flaws in required fields, and cures only that one flaw. The standard
library's decoder fails on deep nesting. My first version sent an item that was only a byte-order mark as a blank line, which
moved the later events' indexes; the existing fuzz test caught that.

## Cost

Arrays are split in Python, with three regular-expression matches for a flat event. That was not timed. Indented events keep their
white space, as they do through the API.
