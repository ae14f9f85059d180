# Bug 2246: of joined zip or Parquet files only one was imported

- **Found by:** a model that wrote none of the code.
- **How it showed:** 500 of 1,500 rows counted, and the exit status was 0.
- **Cause:** both formats are read from their end, and their libraries ignore what the last directory does not list.
- **Fix:** a zip archive must begin at the file's start. A Parquet file may not have the seam of two files among as many first bytes as its footer leaves unlisted.
- **Cost:** none that was measured.
- **Test:** `test_joined_archives_and_parquet_files_are_refused` in `tests/loading/test_formats.py`.
- **What remains:** nothing known.
