# Bug 256: a stream without a start forgot its older minutes at a reconnection

## Who found it

A model that tested the clients.

## How it showed

A program kept a table from `reader.stream()`, and was busy for 5 s. Late clicks in one of its oldest minutes then never came: 1
of 100, in messages that were not stale.

## Cause

Each connection asked for the last hour anew.

## Fix

The first window that the stream gives becomes its start. If the gateway refuses to send that range again, it is halved, down to
an hour.

## Test

`test_a_stream_without_a_start_keeps_its_minutes_as_far_as_they_fit` in `tests/client/test_long_stream.py`.

## Options and wrong guesses

Without the halving, a large advertiser's endless stream would raise at its first reconnection after some hours.

## Cost

A reconnection sends up to a week of minutes, as it does with a named start.
