# Bug 297: `skip` counted an edited row again at the edge of the imported rows

## Who found it

A model that tested the fixes of the clients.

## How it showed

A report grew, and its formerly newest row's campaign was corrected. It counted 401 of 400.

## Cause

The fix of bug 279 took an equal time for an edit only amid known rows.

## Fix

Beyond them it counts too, up to the first row that fits no event, unless the time is a whole second.

## Test

`test_an_edit_beside_new_rows_counts_once` in `tests/loading/test_lookalikes.py`.

## Options and wrong guesses

With times in whole seconds that row can't be told from bug 279's, and still counts again.

## Cost

None that was measured.

## Since 0.5.0

The search for lookalikes and its tests are gone, in favour of [named sources](../named-sources.md).
