# Bug 69: a bzip2 or xz file of several streams ends early

## Who found it

A model that tested the clients and connectors.

## How it showed

One flipped bit in the second of four streams, or legal padding between xz streams, ended the import after the first, with exit 0.

## Cause

`bz2.open` and `lzma.open` ignore trailing data that doesn't begin a valid stream, and take any error in the first read of a later
stream for that.

## Fix

`loading/streams.py` feeds the two decompressors itself. Zeros between streams are skipped, and anything else must be a whole
stream.

## Test

`tests/loading/test_nothing_dropped.py`: padding of 4 and 100,000 bytes, and a flip or a cut at every seventh byte of a later
stream. Six cases failed before.

## Options and wrong guesses

Arrow has a bzip2 reader but none for xz, so that would have been two ways. gzip, zstd, lz4 and zip use readers that report such
damage.

## Cost

A file with other trailing bytes than zeros now gives an error after its rows are loaded.
