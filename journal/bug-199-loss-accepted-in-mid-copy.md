# Bug 199: a loss was accepted while its file was being put back

## Who found it

A model that tested the fixes of the clients and of `cluster wait`.

## How it showed

A copy paused for 12 s and was set aside as damaged. It went on under that name, and `accept-loss` was granted meanwhile.

## Cause

The fix of bug 11 looked for a growing file only under its plain name.

## Fix

It looks under both.

## Test

`test_a_copy_that_grows_is_arriving_although_a_pause_had_it_set_aside` in `tests/control/test_rotten_files.py`, which failed
before.

## Options and wrong guesses

During the pause itself nothing tells the copy from a file that was cut short, so the loss can still be accepted then.

## Cost

None.
