# Bug 216: a rates file's name keeps the NULs that pad it

- **Status:** withdrawn; nothing was changed.
- **Found by** a model that fixed the clients, by reading 241 variants of an import's table and NDJSON, two block lists and a rates table.
- **How it showed:** the reader of rates kept a NUL after the campaign `spring`, which `import` drops from events.
- **Why it is withdrawn:** the command goes on to refuse a name that looks like a priced or an active one, as for any invisible
  character. `test_a_campaign_that_looks_like_a_priced_or_an_active_one_is_refused` in `tests/cli/test_rates.py` has this case.
- **The other variants** showed no misreading, except that a list's row of totals blocks the name `Total`, which can't be told from
  a publisher's.
