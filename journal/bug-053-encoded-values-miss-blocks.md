# URL-encoded publishers and user agents miss their blocks

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "inputs".
- **How it shows:** The nginx pixel recipe stores `publisher` URL-encoded, and W3C import keeps `%20` in user agents, so
  blocks of the plain values miss them. Lists loaded under 0.2.0 with comments or quotes block nothing, and nothing says
  so.
- **Suspected cause:** nginx's `$arg_publisher` is not decoded (`docs/shippers.md`), nor are the cells in
  `loading/w3c.py`.
- **Test:** `tests/known_bugs/test_053_encoded_values_miss_blocks.py`, expected to fail. It covers the recipe, in real
  nginx, and the import. The old lists have no test.
