# Bug 277: `send` of padded ids was 10 to 25 times slower

## Who found it

A model that tested the fixes of imports.

## How it showed

15,000 rows of 5 advertisers and 600 minutes took 14.5 s, and 28.7 s when sent again. Without padding they took 0.9 s.

## Cause

The fix of bug 77 read the log once for each advertiser's minute that has a padded id.

## Fix

One request covers all of an advertiser's minutes in a part of the file. It is split in halves if the range is not kept, or if the
minutes between hold many records. The tester's script then took 1.5 and 1.4 s.

## Test

`test_padded_ids_of_many_minutes_take_few_requests` in `tests/loading/test_shipped_log.py`.

## Options and wrong guesses

Joining only neighbouring minutes would leave a sparse file as slow. `/v1/lookalikes` knows only made ids.

## Cost

A sparse file of a busy advertiser makes up to twice the requests, half of them given up early.

## Since 0.5.0

The loaders' questions and their tests are gone, and [the user says whether to clean](../cleaning-is-declared.md).
