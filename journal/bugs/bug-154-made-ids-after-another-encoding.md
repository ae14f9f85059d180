# Bug 154: following the advice to name the encoding counts rows twice

## Who found it

A model that tested the clients and connectors.

## How it showed

An import with `--make-ids` stopped at a name that wasn't UTF-8, and advised `--encoding`. After that, 200,001 rows were counted
as 371,023.

## Cause

An earlier bad byte in another column had been read as U+FFFD, and hashed into the ids. In the first row, it changes them all.

## Fix

With `--make-ids`, the first bad byte stops the import before its piece is sent, unless `--replace-bad-bytes` is given. That flag
gives the same ids as before.

## Test

`tests/loading/test_nothing_dropped.py::test_no_id_is_made_from_bytes_that_another_encoding_would_read_otherwise`, which failed
before.

## Options and wrong guesses

Hashing the raw bytes would change today's ids.

## Cost

Such a file needs one of the two flags.
