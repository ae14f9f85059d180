# Bug 520: a file's own `source_type` was overwritten

- **Found by:** a model that wrote none of the code.
- **How it showed:** with `--set type=click`, the file's unused `type` replaced its `source_type`.
- **Cause:** an unused column that is named like a field got `source_` before its name, even if that name was in use.
- **Fix:** the prefix is repeated until the name is free.
- **Cost:** with `--make-ids`, such a table is converted twice ([521](bug-521-source-took-swapped-names.md)).
- **Test:** `tests/loading/test_measured_columns.py`.
