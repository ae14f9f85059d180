# Bug 184: a breakdown's CSV did not block every name in it

## Who found it

A model that tested the fixes of billing and imports.

## How it showed

`breakdown --format csv`, given to `replay --add`, left `#1 Deals`, `'Top Ten'` and `“Daily”` unblocked without a word.

## Cause

A row that began with # was a comment if the name was in the first column. The fix of bug 51 stripped single and curly quotes from
cells.

## Fix

Such a row is an error if it has a cell that is a count, or a digit after the #. A cell in single or curly quotes is listed with
and without them.

## Test

`tests/cli/test_listfile.py`. The expected values of one case gained the quoted forms.

## Options and wrong guesses

Refusing every full row that begins with # would refuse the rows that people comment out. Quoting such names in Kestrel's own CSV
needs quoting by cell, which the `csv` module lacks.

## Cost

Two entries for such a name.
