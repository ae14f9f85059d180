# Bug 517: Parquet's bytes reached sums and views as Base64

- **Found by:** a model that wrote none of the code.
- **How it showed:** a view had `REU=` for `DE`, and a sum of prices was 0.
- **Cause:** unmapped columns went through the JSON encoder, which writes bytes as Base64. The Python client did the same to a
  custom field.
- **Fix:** bytes that are UTF-8 text are sent as text, mapped or not, and by the client too. If a sum or view reads a column of
  variable-length bytes, a row with other bytes is rejected.
- **What failed:** the first fix asked `isprintable`, which is false for a no-break space or a tab. It also changed the digest of
  events that sources store: see [521](bug-521-source-took-swapped-names.md).
- **Cost:** a binary hash that happens to be valid text is logged as text. The time was not measured.
- **Test:** `tests/loading/test_measured_columns.py` and `tests/client/test_bytes.py`.
