# Bug 197: one padded name made an import wait for every partition

## Who found it

A model that tested the fixes of the clients and of `cluster wait`.

## How it showed

With an unrelated partition down, a file with `a1 ` in one row saved nothing in 45 s. 0.3.0 took 0.4 s.

## Cause

The guard of bug 77 listed all advertisers, which needs every leader and reads every block.

## Fix

It asks for the total of each name that it would clean.

## Test

`test_a_cleaned_name_needs_no_list_of_all_advertisers` in `tests/loading/test_shipped_log.py`.

## Options and wrong guesses

Skipping the guard when a partition is down would count twice. The name as written may still lie in the partition that is down,
and then the import waits.

## Cost

Two reads for each such name. A name that has rates and no events no longer stops an import.

## Since 0.5.0

The loaders' questions and their tests are gone, and [the user says whether to clean](../cleaning-is-declared.md).
