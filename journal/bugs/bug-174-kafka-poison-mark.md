# Bug 174: two byte-order marks crash consume at every start

## Who found it

A model that tested the clients and connectors.

## How it showed

A message with two marks and a name to trim gave a traceback, if it was the first of its poll.

## Cause

The cluster's decoder skips a mark at the start of a body, so the event was valid. The JSON library that rewrites a cleaned event
doesn't.

## Fix

Marks are taken off before a line is rewritten.

## Test

`tests/loading/test_kafka_losses.py::test_a_second_byte_order_mark_crashes_nothing`, which failed before.

## Options and wrong guesses

None were tried.

## Cost

None.
