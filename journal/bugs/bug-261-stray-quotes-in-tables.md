# Bug 261: stray quotes swallowed rows of a rates file or block list

## Who found it

A model that tested money and rules noted it for rates. The fixer found it in block lists too.

## How it showed

A remark that begins with a quote, and a later one that ends with a quote, as two ditto marks do, made one cell of the rows
between them. Those prices were not set, or those publishers not blocked, with exit 0.

## Cause

That is valid CSV. The fix of bug 71 covered only imports.

## Fix

A cell that has a line break and as many delimiters as a row is an error.

## Test

`tests/cli/test_stray_quotes.py`.

## Options and wrong guesses

Refusing every cell of several lines is simpler, but spreadsheets write such remarks.

## Cost

A real remark of several lines with that many commas must be put on one line.
