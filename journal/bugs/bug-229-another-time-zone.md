# Bug 229: Another `--tz` makes a file count twice

## Who found it

A model that tested the fixes of imports.

## How it showed

Ten rows imported as UTC and then as America/New_York counted as 20, with exit 0.

## Cause

Lookalikes were sought only in the file's span plus the dedup window.

## Fix

With `--tz`, the rows' ids and hashes are also sought 26 hours to each side, which covers any two zones.

## Test

`test_a_file_counts_once_in_whatever_zone_it_is_read` in `tests/loading/test_lookalikes.py`.

## Options and wrong guesses

Asking about every mark that far would take yesterday's report for today's. A large file needs many questions, and each would
read two more days, so one question with a sample of each advertiser's rows comes first.

## Cost

One more search of the log, and two more days of it. On a busy machine, sending 600,000 rows again took 41 s with `--tz` and 28
s without, in one run each.

## Since 0.5.0

The search for lookalikes and its tests are gone, in favour of [named sources](../named-sources.md).
