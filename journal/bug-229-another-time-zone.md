# Bug 229: Another `--tz` makes a file count twice

## Who found it

A model that tested the fixes of imports.

## How it showed

Ten rows imported as UTC and then as America/New_York counted as 20, with exit 0. Editing the last two rows gave 12.

## Cause

Lookalikes are sought only in the file's span plus the dedup window. The edited rows were a case of bug 219.

## Fix

Open for time zones. The edited rows are fixed with bug 219.

## Test

`tests/known_bugs/test_229_another_time_zone.py`, expected to fail.

## Options and wrong guesses

No fix was tried, for lack of time. Searching 26 hours on each side would cover every zone, but would read two more days of each
advertiser's log for each import of local times.

## Cost

None.
