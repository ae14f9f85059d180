# Sending a rotated log counted shipped pixels again

- **Status:** fixed.
- **Found by** a model that tested the clients.
- **How it showed:** a name with a no-break space was shipped as written, and `kestrel send` of the same log counted its
  events again under the cleaned name.
- **Cause:** `send` cleans names, and the API does not.
- **Fix:** the recipe says `--verbatim`. Before a part with a cleaned advertiser is sent, `send` and `import` ask whether
  the cluster knows the name as written, and refuse if so. An ingest token may not read counts, and asks
  `GET /v1/uncleaned-name`, which answers only for names that cleaning would change. Where JSON without flags has an id
  with spaces around it, they read that advertiser's minute of the log, and send the id as written if it is there. An ingest
  token may not, and stops.
- **Test:** `tests/loading/test_shipped_log.py`.
- **Options and cost:** never cleaning JSON would change the names of files that earlier releases imported, and so count
  those again. Refusing every such name for an ingest token would refuse files that are only padded. With that token, each
  such name costs a listing of one partition's advertisers. [Bug 315](bug-315-campaign-renamed.md) has campaigns, and
  [bug 298](bug-298-padded-ids-of-many-advertisers.md) the cost of padded ids. Refusing a shipped id, as with names, would come after earlier
  parts were sent trimmed, and `--verbatim` would then count those again.

## Since 0.5.0

The loaders' questions and their tests are gone, and [the user says whether to clean](../cleaning-is-declared.md).
