# Bug 274: a CSV log that was imported in mid-line counted its cut row

## Who found it

A model that tested the clients.

## How it showed

With the last line cut in its last cell, a click counted for "spring" and not "spring-sale", or twice under a cut id. Both
imports exited with 0.

## Cause

The fix of bug 70 guarded a last line without an end only under `--make-ids`.

## Fix

Partly. Such a line is rejected, with the cause, if:

- the file has grown since the import began, or a process that the user can see has it open for writing
  (`loading/writers.py`);
- its last cell is an advertiser or campaign that no row above has, and that begins a name which one has (`loading/cut.py`);
- or that cell is an id, and shorter than the ten or more above it, which all have one length.

The last two also hold for copies and pipes. "Above" is the last three pieces that were read.

## Test

`tests/loading/test_growing_file.py`. Its finished file had ended in "spring" below "spring-sale", which is now an error, and
has three other endings instead. `tests/known_bugs/test_274_cut_copy_of_a_log.py` is expected to fail.

## Options and wrong guesses

A recent time of modification would refuse a file that was just saved. A read lease tells of writers without a search, but a
writer that opens the file just then ends the holder with SIGIO. The rule for names doesn't suit users or addresses, where a
new value often begins an earlier one.

## Cost

A look at every process's open files, for each table that lacks its last line end. A whole file whose only row for `c1` is its
last, below `c10`, needs its line end.

## Given up

No fix is possible for a copy that is cut to a cell against which no other row speaks: a known name, the start of a new one, a
user. RFC 4180 lets a whole file end that way, and editors save it so. The same bytes must then count. A later import of the
whole row can't mend it either, since the first event with an id is the one that counts.

## A stated limit since 0.5.0

The argument above was checked, and holds. `test_a_finished_file_needs_no_last_line_end` requires a file that ends in `springtime` to count.
The test that was expected to fail required the very same bytes, cut from `springtime-offer`, not to. No program passes both, so that test is
deleted. All three protections stay, and `docs/import.md` says what to do.
