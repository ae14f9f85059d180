# Bug 125: made ids change when a row is deleted or moved

## Who found it

A model that read the docs, the journal and the code.

## How it showed

Ten rows, imported again without one, counted 17.

## Cause

An id holds the row's number, so that equal rows stay apart, and the first row, so that files do.

## Fix

Partly. Ids stay as they are. Before it sends, an import asks `POST /v1/lookalikes` about hashes of its rows, and stops if the
cluster counts a row like one of them under an id that the file lacks. `--lookalikes skip` then pairs such rows with those
events, one with one, and sends the rest. The cluster's log is the only state, so this also holds for what earlier releases or
other machines imported. [Bug 236](bug-236-converted-file-counts-again.md) has the rule for files that were converted and have
grown. A row that was edited and moved is known by its time. One user's imports on a machine take turns, under a lock for each
advertiser and day.

An ingest token may not compare, so with one the import sends nothing, and says so. No design is safe with that token, keeps it
working, and tells it nothing: whether a moved row is sent must depend on what others imported, and so each import would test a
guess about their events.

## Test

`tests/loading/test_lookalikes.py`: rows deleted, sorted, edited and inserted, from files and pipes, at once, and with an ingest
token. `tests/known_bugs/test_125_row_edited_and_moved.py` is expected to fail.

## Options and wrong guesses

- Numbering a row among its equals changes every id, and would bill each earlier file again.
- A record beside the file, or on the machine, knows nothing of 0.3.0's imports or another machine's.
- Skipping without being told would drop a second server's rows, where a log has few columns.
- Comparing part by part could stop after half of a file, and a salt would then count that half twice.
- The endpoint first took ingest tokens too, and `test_no_endpoint_tells_one_advertiser_of_another` failed. Then such an import
  only said that it compared nothing, which left the bug as it was.
- Showing an ingest token only the events that it imported itself misses every other token's. The search's duration would still
  show any advertiser's volume.
- A kind of token that only sends and compares was written and undone: the contract fixes the kinds.

## Cost

`--make-ids` needs an admin's token, or `--lookalikes send`. The file is read twice, and its advertisers' raw log once more. On
a busy machine, sending 600,000 rows of 200 files again took 28 s, and 7 s without comparing, in one run each. Memory grows with
the rows. A pipe is sent only once it has ended. Files of different servers that have equal rows need a salt each, unless they
are imported in one run. A stopped import holds up others of its advertisers and days.

## Given up

A case can't be decided if two histories with different right counts leave the same file and the same log. Any rule then bills one of
them wrongly. Rows without ids have that in most of what remains:

| The case | The other history |
|---|---|
| A row has moved, and its time was edited | That event was deleted, and the same user had another. |
| A field has other values throughout | It is another campaign's report, or under `--shift` the next day's. Equal times were tried as evidence, and refused such reports ([bug 236](bug-236-converted-file-counts-again.md)). |
| A row was edited among many inserted ones | It is one of the inserted, and shares its time with another file's event. Pairing those was tried, and dropped 8 to 14 of 200 new rows ([bug 279](bug-279-skip-drops-rows-of-a-shared-second.md)). |
| A few rows without a rare value, or a scattered sample | A second server had equal events. Rows that hold only a type, a campaign and a second are often equal. |
| An overlap of one or two rows, with times in seconds | The same user had two events in the second at which the log was cut. |
| An edit at the edge, with times in seconds | It is the page's second ad. [Bug 314](bug-314-edit-at-the-edge-in-seconds.md) has the attempt. |

The reverse can't be decided either. Two campaigns' files with equal times, one with a field more, are refused when imported apart.
They are also one file that was exported again with that field and with campaigns' names for their numbers. The refusal stays, since
it costs a salt, and the other guess would bill a whole file twice.

Two cases have a fix left to try, and neither was built. The first is one more guess from evidence, and the second changes the
protocol of ingest:

- A copy with a field added, in the same run or merged with other files. Equal times and equal values in all shared fields would be
  strong evidence. That needs a mark for each field that may be left out, and a new rule. Of the last changes to the rules, most
  caused a new bug.
- Imports that run at once on different machines. The data would decide if they took turns. That needs a lock in the cluster, with a
  lease that fences a paused importer's sends, and so a condition on `POST /v1/events`.

## Closed in 0.5.0

The comparison is deleted, in favour of [named sources](../named-sources.md). A moved or edited row now refuses the file, with any token and on any machine.
The tests are `tests/loading/test_sources.py` and `test_source_histories.py`.
