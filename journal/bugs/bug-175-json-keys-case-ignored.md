# Bug 175: JSON without flags ignores keys such as IP

## Who found it

A model that tested the clients and connectors.

## How it showed

`Publisher`, `IP` and `User-Agent` were kept as unknown fields, so blocks missed those events. With any flag, they matched.

## Cause

Without flags, JSON is not taken apart, and only values were cleaned.

## Fix

One pattern finds the lines with another spelling of a field's name, and only those are parsed and renamed. A key stays if the
event has the field too, or if its value is neither text nor an integer, since such events are saved today.

## Test

`tests/loading/test_nothing_dropped.py::test_a_json_key_matches_its_field_in_any_case`, which failed before.

## Options and wrong guesses

I first wrote the exception into the manual, since the API ignores such keys too. That was a weaker promise, and no fix.

## Cost

One more search of each line, and Python for each line that has such a key. That was not timed.
