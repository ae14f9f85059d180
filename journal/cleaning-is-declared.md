# The user says whether loaders clean

## The problem

The API takes ids and names byte for byte, and loaders cleaned them. An event that came by both routes counted twice. Release 0.4.0
asked the cluster which spelling it already had. That can't find an event that is yet to come ([305](bugs/bug-305-consume-cleans-unchecked.md)), let one
stray event stop a feed ([355](bugs/bug-355-one-stray-spelling.md)), and was slow ([361](bugs/bug-361-consume-asks-for-each-advertiser.md)).

## Options

| Default | What goes wrong |
|---|---|
| Always clean | A shipped log counts twice, silently. |
| Never clean | A spreadsheet's stray space makes a second advertiser, silently. |
| Ask the cluster | The three bugs above |
| **Clean tables; elsewhere reject what cleaning would change** | A padded feed needs a flag. Its events are among the rejects until it gets one. |

The API takes no tables, so they rarely have a second route. 100,000 CSV rows with padded campaigns, drawn from 12,000 advertisers, took 30.1, 29.0 and 22.9 s
under 0.4.0, and 1.06, 1.43 and 1.31 s now, in turn on a busy machine.

`names.clean_name` is now the one definition of a clean name. Rates differed from imports only in keeping a trailing NUL.

## Stopping 0.4.0's loaders

`previous/` answers their three questions until an upgrade is finished. The first plan was a 410 afterwards. Reading 0.4.0 showed that no one status will do:

| Status | Its `import` | Its `consume` |
|---|---|---|
| 404, 409, 410 | Ends. After a 410 for lookalikes, it advises sending without the comparison. | Takes it for a proxy's, and cleans unchecked |
| 422 for a name | Cleans unchecked | Cleans unchecked |
| 403 for padded ids | Ends | Rejects those events, and goes on |
| 503 | Retries until `--timeout`. For names, it heeds `Retry-After`. | Pauses, shows the message, and commits nothing more |

So lookalikes get 409, padded ids 403, and names and 0.2.0's ids 503, names with a `Retry-After` of a year.
`tests/loading/test_previous_loaders.py` runs the real 0.4.0's `import` against all three paths, and its `consume` against names.
Some of its runs never ask, and so can't be stopped: `--lookalikes send`, and odd names with an admin's token, for which it reads counts and rates.

## Added types

`import` asks for the cluster's types once, since a source must know which rows will be rejected. `consume` asks nothing, because types may be
added while it runs. It cleans events of any well-formed type, and leaves the verdict to the cluster.

## Files as people save them

We wrote 57 variants of a CSV file, and 48 each of NDJSON and JSON, with other encodings, line ends, titles and spellings. None was misread. Two ordinary
forms are rejected on purpose, with their cause: decomposed accents in JSON without a flag, and under `--make-ids` a table's last row
without its line end. If that row were taken while it was half written, the whole file would be refused ever after.
