# Bug 156: made ids ignore --set

## Who found it

A model that tested the clients and connectors.

## How it showed

A report had one file for each campaign, with only the minute and the type in its rows, and `--set campaign=`. Where two files
began alike, 30 of the second's 120 events were counted, with exit 0.

## Cause

Ids depend on the file alone, so that a run with other flags counts nothing twice.

## Fix

None. It is open.

## Test

`tests/known_bugs/test_156_made_ids_ignore_set.py`, expected to fail.

## Options and wrong guesses

Hashing the constant campaign cures it, but changes the ids of every file that was imported with that flag, nearly all of which
are right, and importing one again would bill it twice. Keeping those ids and telling the two files apart exclude each other,
unless the import asks the cluster what it has under an id, which an ingest token can't. That has not been tried.

## Cost

None.
