# Bug 125: made ids change when a row is deleted or moved

## Who found it

A model that read the docs, the journal and the code.

## How it showed

Ten rows, imported again without one, counted 17.

## Cause

An id holds the row's number, so that equal rows stay apart, and the first row, so that files do.

## Fix

Ids stay as they are. Before it sends, an import asks `POST /v1/lookalikes` about hashes of its rows, and stops if the cluster counts
a row like one of them under an id that the run lacks. `--lookalikes skip` then pairs such rows with those events, one with one,
and sends the rest. The cluster's log is the only state, so this also holds for what earlier releases or other machines imported.

The endpoint first took ingest tokens too. That broke the contract, by which they only send and read receipts, and
`test_no_endpoint_tells_one_advertiser_of_another` failed. With such a token the import now says that it compares nothing.

A row that was both edited and moved can't be told from a new one, and imports that run at once don't see each other. That is open:
`tests/known_bugs/test_125_row_edited_and_moved.py`.

## Test

`tests/loading/test_lookalikes.py`: rows deleted, sorted, edited and inserted, from files and pipes.

## Options and wrong guesses

- Numbering a row among its equals changes every id, and would bill each earlier file again.
- A record beside the file knows nothing of 0.3.0's imports.
- Skipping without being told would drop a second server's rows, where a log has few columns.
- Reading `/v1/log` needs an admin's or analyst's token. Listing all hashes would tell an ingest token how many events there are.
- Comparing part by part could stop after half of a file, and a salt would then count that half twice.

A row that was both edited and moved, or edited in a file of one row, can't be told from a new one by anything in the file or the log.

## Cost

The file is read twice, and its advertisers' raw log once more. On a busy machine, 600,000 rows of 501 advertisers that
0.3.0 had imported in 4.7 s took 14.5 s to import again, in one run, and counted once. Memory grows with the rows. A pipe is sent only once it has ended.
Files of different servers that have equal rows need a salt each, unless they are imported in one run.
