# Bug 299: each CSV without a last line end cost a look at all processes

## Who found it

A model that tested the fixes of the clients.

## How it showed

300 such files took 93 s, and 15 s under 0.3.0.

## Cause

The fix of bug 274 looked once for each file.

## Fix

One look serves all files that have not changed since.

## Test

The last test of `tests/loading/test_growing_file.py`.

## Options and wrong guesses

Looking once for a whole run would miss a writer that opens its file during a long import.

## Cost

None.
