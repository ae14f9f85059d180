# Bug 67: made ids ignore dotted and nested columns

## Who found it

A model that tested the clients and connectors.

## How it showed

Two servers' logs, with columns such as `user.id` or nested in Parquet, got the same ids. The second file was dropped whole as
duplicates, with exit 0.

## Cause

Flags add columns for paths such as `device.ip`, and ids must not depend on flags. Those columns were recognised by their dot,
which also left out a file's own. Nested columns were left out as types whose text Arrow might change.

## Fix

Parquet's reader names the columns that it added. If a file has a dotted or nested column of its own,
all its columns are hashed: times and floats by their bits, structs, lists and maps by
their members. Every other file keeps its ids.

## Test

`tests/loading/test_nothing_dropped.py`: eight kinds of column, which all failed before; flags change no id; a flat file keeps the
id that 0.3.0 gave.

## Options and wrong guesses

No rule can both keep the ids of a file with one dotted column and tell it from a file that differs only there. Hashing a left-out
column only when it is mapped would keep more ids, but then adding a `--map` and importing again would bill twice, for ever.
Keeping the old ids where the times have milliseconds leaves the collision possible.

Asking the cluster whether it has the old ids needs an admin's token, and a read of the raw log.

## Cost

Files with such columns that 0.3.0 imported count again if they are imported again. The changelog says so. Those with a heading
such as `No.` are among them.
