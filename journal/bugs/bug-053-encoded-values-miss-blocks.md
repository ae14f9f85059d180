# Encoded publishers and user agents missed their blocks

- **Found by** a model that tested inputs.
- **How it showed:** the pixel recipe logged `Daily%20News`, and W3C import kept `%20` in user agents. Lists loaded
  under 0.2.0 with comments or quotes block nothing, and nothing says so.
- **Cause:** nginx doesn't decode `$arg_publisher`, and W3C cells were taken as written.
- **Fix:** the recipe passes an encoded publisher through a path, which nginx does decode
  ([how](bug-172-pixel-with-slash.md)). W3C user agents and publishers are decoded after ids are made, so that importing
  a file again still counts once.
- **Test:** `tests/docs/test_shippers.py`, in the real programs. `tests/loading/test_w3c_encoding.py`.
- **Options and cost:** nginx has no way to replace every `+`, so a pixel's spaces must be `%20`. Other W3C columns stay
  as written, since another name or id would count again.
- **The lists of 0.2.0:** if that release took any order, the first partition's leader looks over each epoch in force, and
  status names the values that look like whole lines until what they meant is listed too (`epochs/old_lists.py`,
  `tests/compatibility/test_old_orders.py`). Matching them by their cleaned form would change the counts of epochs that invoices
  name, and `Channel #5` may be meant as it stands. The earlier test ordered such values under this release, where they are
  deliberate; the new one stores the order as 0.2.0 did.
