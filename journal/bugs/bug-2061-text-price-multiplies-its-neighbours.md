# Bug 2061: one text price made its neighbours' 1.125 read as 1125

- **Found by:** a model that wrote none of the code.
- **How it showed:** 100 JSON prices of 1.125 beside one of `"2,50"` added up to a thousand times too much, in `import` and `consume`.
- **Cause:** mapping turns numbers into text, and remembered only for a whole batch that they had been numbers. A table had the same fault by another route: `2,50` proved a decimal comma, and so made `1.125` a thousand.
- **Fix:** each row remembers whether its value was a number. Other rows can now only let an amount pass, with its own mark as the decimal one. Nothing but `--decimal` makes it larger. The proof is taken from the whole file, and not from a part.
- **Cost:** a file with `1,250` beside `0.5`, or `1.250` beside `2,50`, now needs `--decimal`. A file with three places and no flag is read twice.
- **Test:** `test_a_text_beside_a_json_number_does_not_change_it` and `test_only_a_flag_makes_an_amount_with_two_readings_the_larger` in `tests/loading/test_measured_columns.py`, and `test_every_format.py`.
- **What remains:** in a file that joins two notations, and in which only the decimal point is ever proved, `1.250` is read as the API reads it.
