# Bug 740: points grouped thousands in one row, and were decimal in the next

- **Found by:** a model that wrote none of the code.
- **How it showed:** revenues of `1.250.000`, `750.000` and `99.900` were imported as 1250000, 750 and 99.9, with exit 0.
- **Cause:** the fix of [519](bug-519-spreadsheet-prices-were-lost.md) looked for signs of a decimal comma only in amounts that had a comma.
- **Fix:** an amount with two points is such a sign too, so the other two rows are rejected as ambiguous.
- **Cost:** those rows must be mended. As before, `750.000` has a decimal point if nothing in its part of the file says otherwise. That became [bug 852](bug-852-thousands-depended-on-the-part.md).
- **Test:** `tests/loading/test_measured_columns.py`.
