# Sending a rotated log counted shipped pixels again

- **Status:** fixed, except with an ingest token and without `--verbatim`.
- **Found by** a model that tested the clients.
- **How it showed:** a name with a no-break space was shipped as written, and `kestrel send` of the same log counted its
  events again under the cleaned name.
- **Cause:** `send` cleans names, and the API does not.
- **Fix:** the recipe says `--verbatim`. Before a part with a cleaned advertiser is sent, `send` and `import` ask for
  the cluster's advertisers, and refuse if one has the name as written.
- **Test:** `tests/loading/test_shipped_log.py`.
- **Options and cost:** never cleaning JSON would change the names of files that earlier releases imported, and so count
  those again. Only a file with such a name asks for the list. An ingest token may not, and then the name is cleaned as
  before. Campaigns and ids are not checked: a cleaned campaign counts once, but an id with spaces around it counts again.
- **What remains** for an ingest token is in `tests/known_bugs/test_077_ingest_token_renames.py`, expected to fail.
