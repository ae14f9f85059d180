# Bug 362: `import` rejected the last row of a finished file that its caller held open

## Who found it

A model that tested the fixes of the clients.

## How it showed

A program wrote a temporary file without a last line end, and ran `import` on it while it was open. Nine rows of ten counted, and
the command exited with 1. 0.3.0 counted all.

## Cause

Since the fix of bug 318, the program that starts an import counts as a writer of the files that it has open.

## Fix

**Given up.** The error now names the remedy, a line end. A caller that has finished and one that is in the middle of a row leave
the same bytes and the same open file. So one of bugs 318 and 362 must stay, and an error is better than a row that is counted
cut.

## Test

`tests/known_bugs/test_362_finished_file_held_open.py`, expected to fail.

## Options and wrong guesses

Leaving out the callers was tried first, and was bug 318.

## Cost

None.

## Not a bug

The refusal is right: it loses nothing, and names the remedy. The test that was expected to fail is deleted.
`test_it_waits_for_a_writer_that_has_started_it` requires the refusal.
