# Bug 853: `--set` took a list as one value, if it went on with a sum's field

- **Found by:** a model that wrote none of the code.
- **How it showed:** `--set campaign=spring,price=0.5` saved every row for a campaign of that whole name, with exit 0.
- **Cause:** the fix of bug 150 knew only the built-in fields.
- **Fix:** any `,NAME=` is refused, so the list of fields is no longer needed there.
- **Cost:** such a constant can't be given. A column can still hold one.
- **Test:** `test_a_list_in_a_flag_that_takes_one_value_is_refused` in `tests/loading/test_nothing_dropped.py`.
