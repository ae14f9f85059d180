# Bug 11: an archive that is put back is renamed in mid-copy

## Who found it

A model that tested the operator's tools.

## How it showed

A lost archive was copied back over six seconds. It ended up as a sound `.damaged` file, stayed lost, and `accept-loss` was
granted.

## Cause

A node that fetched the half-written file reported it as suspect, and its holder set it aside. Nothing ever read such a file
again.

## Fix

A copy that is too short, and was written in the last 5 s, is left alone, and counts as withheld, so `accept-loss` is refused
meanwhile. A file that was set aside is read again whenever it has changed and the file is needed, and is taken back if it proves
sound. That also covers a copy that paused, one that was allocated at full size first, and clusters that the bug has left so.

## Test

`tests/control/test_rotten_files.py::test_a_lost_archive_that_is_put_back_is_used`. Both cases failed before.

## Options and wrong guesses

Taking back alone cures `cp`, whose descriptor follows the rename, but not a tool that opens the name again to go on.

## Cost

A file that has just been cut short is named as damaged up to 5 s later.
