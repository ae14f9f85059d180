# Bug 326: an advertiser that had only rates under its uncleaned name was renamed

## Who found it

A model that tested the clients and connectors.

## How it showed

A new advertiser with a decomposed accent got rates, and its history was imported. All 2,000 events counted under a twin
without rates.

## Cause

With an admin's token, only counts were asked for.

## Fix

Rates are asked for too.

## Test

`test_a_name_with_counts_or_rates_as_written_is_not_cleaned` in `tests/loading/test_shipped_log.py`.

## Options and wrong guesses

The list of advertisers has both, but waits for every partition.

## Cost

One more request for each such name.

## Since 0.5.0

The loaders' questions and their tests are gone, and [the user says whether to clean](../cleaning-is-declared.md).
