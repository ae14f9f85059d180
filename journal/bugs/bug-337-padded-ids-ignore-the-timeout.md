# Bug 337: an import with padded ids ignored `--timeout`

## Who found it

A model that tested the clients and connectors.

## How it showed

The cluster was stopped for 45 s, and the import gave up after 26 s. Nothing was lost.

## Cause

The search of bug 77 had the client's 30 s, and was not repeated if its answer broke off.

## Fix

It has the import's timeout, and is repeated within it.

## Test

`test_a_search_that_breaks_off_is_repeated_until_the_timeout` in `tests/loading/test_shipped_log.py`.

## Options and wrong guesses

Resuming in mid-answer would need a cursor. A question is short enough to ask again.

## Cost

None.

## Since 0.5.0

The loaders' questions and their tests are gone, and [the user says whether to clean](../cleaning-is-declared.md).
