# Bug 314: `skip` counts an edited row again at the edge of the imported rows, if times are in whole seconds

## Who found it

A model that tested the clients and connectors.

## How it showed

A report with a row a second grew, and its formerly newest row's campaign was corrected. It counted 401 of 400.

## Cause

The fix of bug 297 takes an equal time beyond the known rows for an edit only if it has milliseconds.

## Fix

None.

## Test

`tests/known_bugs/test_314_edit_at_the_edge.py` is expected to fail.

## Options and wrong guesses

Taking any equal second for an edit was bug 279.

## Cost

None.

## Given up

A mark for time and user was added, and rows beyond the known ones were paired by it. It was tried on 100 seeded logs of 400
rows for each case, in the model of `tests/loading/test_pairing.py`:

- The edited row counted twice in 27 logs, and in 97 without the change.
- Another campaign's file began where the report had ended, and half of the users saw both ads in one second. New rows were
  dropped in 56 logs, and in 2 without the change.

That trades a doubled row for lost ones, so it was undone. The data can't decide: a row with an event's second and user, and
another campaign, is a correction or that page's second ad.

## Closed in 0.5.0

`--lookalikes` is deleted, in favour of [named sources](../named-sources.md). An edit at the edge refuses the file, like any other. The test is in
`tests/loading/test_sources.py`.
