# Bug 236: `--make-ids` billed a whole file again after a conversion or a new column

## Who found it

A model that tested the fixes of imports.

## How it showed

With one rejected row, one corrected cell, a field added or removed, or a campaign renamed, 100 rows counted up to 200.

## Cause

A converted file was recognised only if every row matched an event in its number and in every known field.

## Fix

One rule, in `loading/pairing.py`: a file resembles the events that it doesn't explain if, over a stretch of it, most marks
occur just as often among those as in the file. It is tried with the known fields, and then with the time alone, each with and
without the row's number. Likeness that the file's saved rows show too is another file's.

## Test

The changes from "type edited" on, and the two tests of conversions, in `tests/loading/test_lookalikes.py`. A renamed
campaign is open, under bug 125.

## Options and wrong guesses

The rule first took equal times alone as a likeness. That caught a renamed campaign, but refused a second campaign's report, which
is the same input and far more common, and which 0.3.0 counted rightly. The test for that had been changed to expect the refusal.
A model that reviewed the change put the test back, and times now count only against events that have other fields filled in. The figures below are
from before that.

Doubting every row whose time another event has would refuse nearly all logs of several servers. The rule errs too. Of 100 pairs
of independent random logs, with times in seconds, it doubted 16 at 10 rows each, 4 at 100 rows, and at most 1 at 2,000. Pairing
appended rows by their number and time doubted 12 of 100 grown logs, with times in milliseconds; stopping at the first row that
fits nothing made that 1.

## Cost

Four more marks for each row. Reports with the same times and different fields need a salt each, unless they are imported in one run.

## Since 0.5.0

The search for lookalikes and its tests are gone, in favour of [named sources](../named-sources.md).
