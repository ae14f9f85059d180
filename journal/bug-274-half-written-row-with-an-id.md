# Bug 274: a CSV log that was imported in mid-line counted its cut row

## Who found it

A model that tested the clients.

## How it showed

With the last line cut in its last cell, a click counted for "spring" and not "spring-sale", or twice under a cut id. Both imports
exited with 0.

## Cause

The fix of bug 70 guarded a last line without an end only under `--make-ids`.

## Fix

Partly. Such a line is rejected if the file has grown since the import began, or a process that the user can see has it open for
writing (`loading/writers.py`).

No fix is possible for a cut copy, or another user's idle writer. RFC 4180 lets a whole file end that way, and editors save it so.
The same bytes must then count.

## Test

`tests/loading/test_growing_file.py`. `tests/known_bugs/test_274_cut_copy_of_a_log.py` is expected to fail.

## Options and wrong guesses

A recent time of modification would refuse a file that was just saved. A read lease tells of writers without a search, but a
writer that opens the file just then ends the holder with SIGIO.

## Cost

A look at every process's open files, for each table that lacks its last line end.
