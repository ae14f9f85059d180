# Bug 2068: a mistyped or renamed amount cost all prices

- **Found by:** a model that wrote none of the code.
- **How it showed:** `consume --amount price=winprice` committed 12,000 events without a price. `--amount revenue=price` took a summed field away. A file with `Cost` for `price` was imported without a word.
- **Cause:** the consumer's gate did not know the keys of `--amount`, and a renaming flag did not make it ask for the sums. An import took a lacking column for a log without prices.
- **Fix:** files and topics share one gate (`loading/wanted.py`), and a renaming flag asks for the sums. An import stops if it has an event of a summed type and no row has the field.
- **Cost:** a file that really has no prices needs `--without FIELD`.
- **Test:** three tests from `test_a_file_without_a_summed_field_is_refused_only_if_it_has_a_summed_type` in `tests/loading/test_measured_columns.py`.
- **What remains:** a dry run asks no cluster, so only the import itself stops. A consumer without flags passes on what producers send, as the API does. JSON from a pipe is judged by what has come so far.
