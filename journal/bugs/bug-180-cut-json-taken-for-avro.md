# Bug 180: framed JSON that was cut short stopped a topic

## Who found it

A model that tested the fixes of billing and imports.

## How it showed

One message in a schema registry's framing, with its JSON cut short, stopped `consume` as Avro. 0.3.0 rejected it and went on.

## Cause

The fix of bug 75 took a value for JSON only if it also ended with a bracket.

## Fix

A value that begins like an object with a key, or an array of one, or is `null`, is JSON however it ends.

## Test

`test_framed_json_that_is_cut_short_is_rejected_and_stops_nothing` in `tests/loading/test_kafka_losses.py`.

## Options and wrong guesses

The first byte alone is not enough: in Avro, `{` is the number -62.

## Cost

Avro whose first bytes are those of a JSON object is rejected, with its content, and stops nothing.
