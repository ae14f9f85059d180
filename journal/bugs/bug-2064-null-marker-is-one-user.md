# Bug 2064: a dump's \N was one user

- **Found by:** a model that wrote none of the code.
- **How it showed:** a cap of 2 clicks for each user took 98 of 100 clicks of unknown users.
- **Cause:** a table has no null, and only an empty cell was taken for one.
- **Fix:** in a table, the usual spellings of a null are rejected as an id, advertiser, campaign or user, and the reason names `--null`. Reading them as nulls would have been a guess, and would have changed the digests of known sources.
- **Cost:** such a file needs `--null`, or `--verbatim`.
- **Test:** `test_a_tables_null_is_not_taken_for_one_user` in `tests/loading/test_damaged_names.py`.
- **What remains:** a marker of the user's own, such as `0` or `unknown`, needs `--null` without being asked for.
