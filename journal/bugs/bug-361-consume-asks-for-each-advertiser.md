# Bug 361: `consume` became several times slower on padded names and ids

## Who found it

A model that tested the fixes of the clients.

## How it showed

With an admin's token and 12,000 advertisers, on three shared cores, 100,000 events whose campaigns ended in a space took 43.5 and
30.7 s, not 5.8. Nothing was sent for the first 10 to 20 s. 200,000 padded ids took 51 and 42 s, not 7. Counts were right.

## Cause

The fixes of bugs 305 and 315 ask twice about each advertiser, four at a time, and the consumer sends nothing meanwhile. The
search for ids reads the log's tail again for each 1,024 places.

## Fix

**Open,** as a cost of those fixes. No fix was tried. One question for many advertisers is left to try.

## Test

`tests/known_bugs/test_361_questions_slow_consume.py`, expected to fail. It covers the campaigns only.

## Options and wrong guesses

None yet.

## Cost

None.

## Closed in 0.5.0

The questions are deleted, and [the user says whether to clean](../cleaning-is-declared.md). The test in `tests/loading/test_cleaning.py` shows that a
consumer only sends.
