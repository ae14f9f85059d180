# Bug 2063: numbers that a spreadsheet respelled became other names

- **Found by:** a model that wrote none of the code.
- **How it showed:** campaign `4711.00` escaped its budget, 100 users became `1.23457E+18`, and a listed `4711.0` blocked nothing.
- **Cause:** events, rates and lists each had a pattern of their own, and that of events covered three fields.
- **Fix:** one test, `cleaning.reject_rewritten`, serves all three and every field that is compared as text. It also knows grouped numbers such as `4,711`. It runs on the mapped events, so it is the same for every format.
- **Cost:** real names such as `4.711` or `12.00` need `--verbatim`, or `="4.711"` in a list. A source keeps the rows that it has taken.
- **Test:** `tests/loading/test_damaged_names.py`, and cases in `tests/cli/test_listfile.py` and `test_rates.py`.
- **What remains:** JSON without mapping flags is read as the API reads it, so only rounded numbers are refused there. Lost leading zeros leave no trace.
