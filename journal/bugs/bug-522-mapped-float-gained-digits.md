# Bug 522: `--map` gave a 32-bit float more digits

- **Found by:** a model that wrote none of the code.
- **How it showed:** a Parquet column of prices gave another sum when it was mapped than when it was not.
- **Cause:** a custom field was read like an id, by way of a 64-bit float.
- **Fix:** it is read like an unmapped column.
- **Cost:** none was measured.
- **Found in the fix,** by a model that wrote none of it: a mapped 64-bit id became `1.38123456789e+11`. Whole numbers now give
  their digits as keys, mapped or not, and rounded ones are rejected.
- **Test:** `tests/loading/test_measured_columns.py`.
