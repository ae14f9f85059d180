# Bug 519: a spreadsheet's prices were imported as missing

- **Found by:** a model that wrote none of the code.
- **How it showed:** `1,234.75` and `2,50` were saved without a message and added nothing to the sum. The mended file gave only
  duplicates.
- **Cause:** the loader didn't know that the column was summed ([518](bug-518-column-missed-its-sum.md)).
- **Fix:** an amount with only one reading is sent as a plain number. Any other rejects its row before its id is used.
- **Cost:** a row with `N/A` or a negative amount used to count, and now needs `--null` or `--verbatim`. `1.234` is read with a
  decimal point unless an amount in the same part of the file has a decimal comma.
- **Test:** `tests/loading/test_measured_columns.py`.
