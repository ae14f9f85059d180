# Bug 316: a padded id was trimmed although the cluster had it a minute away

## Who found it

A model that tested the clients and connectors.

## How it showed

50 events with ids like "e1 " went by HTTP. A log with their retries, stamped a minute later, was imported, and 100 counted.

## Cause

Only the event's own minute was searched.

## Fix

The search reaches `dedup-window` to each side, and an id is restored just where that makes the event a duplicate.

## Test

`test_a_padded_retry_in_another_minute_keeps_its_id` in `tests/loading/test_shipped_log.py`.

## Options and wrong guesses

Restoring an id at any distance would count a row again that an earlier run had sent trimmed.

## Cost

Bug 298's 30,000 rows took 3.5 s, and 2 s before, in one run each.

## Since 0.5.0

The loaders' questions and their tests are gone, and [the user says whether to clean](../cleaning-is-declared.md).
