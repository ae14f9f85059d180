# After an edit of history or an undo, nobody outside could recount a window

**Found by** a model that tested exact counts: `checks/duckdb_recount.py` failed on a sound cluster.

**Cause.** Such an epoch gives each minute its own rules, which differ by partition, and the API gave only those of new windows.

**Fix.** `GET /v1/epochs/N?advertiser=NAME&at=MINUTE` gives that window's rules and definition, and where the next set begins.
The check follows that. Listing every set in one answer was rejected: there may be 4,000, each with a million values.

**Cost.** None beyond two query parameters.

**Test.** `tests/node/test_rules_of_a_minute.py`.
