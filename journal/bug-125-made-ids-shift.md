# Bug 125: made ids change when a row is deleted or moved

## Who found it

A model that read the docs, the journal and the code.

## How it showed

Ten rows, imported again without one, counted 17.

## Cause

An id holds the row's number, so that equal rows stay apart.

## Fix

None. It is open.

## Test

`tests/known_bugs/test_125_made_ids_shift.py`, expected to fail.

## Options and wrong guesses

Numbering a row among its equals, instead of among all rows, would survive deletions and moves. But it changes every id, and each
file that was imported before would count again. With today's ids kept, no function of the new file can help: it doesn't hold the
old numbers.

What is left to try is refusing: an import could ask the cluster whether it has the same row under another number. No endpoint
answers that today. An edited row can't be told from a new one in any case.

## Cost

None.
