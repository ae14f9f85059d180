# Bug 2241: a piped table with a blank line and a pause was dropped

- **Found by:** a model that wrote none of the code.
- **How it showed:** none of 500 rows counted, and the exit status was 0.
- **Cause:** a blank first piece was taken for the end of the input.
- **Fix:** the reader goes on until it has the header, 100 lines or the end.
- **Cost:** a slow pipe with a wrong header fails only then.
- **Test:** `test_a_pause_before_the_header_loses_no_row` in `tests/loading/test_formats.py`.
- **What remains:** with `--no-header`, the delimiter and width come from the lines before the first pause.
