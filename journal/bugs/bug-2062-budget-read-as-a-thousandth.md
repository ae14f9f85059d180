# Bug 2062: a budget of 5.000 was 5.00, and one of 1,000 was two

- **Found by:** a model that wrote none of the code.
- **How it showed:** 3,000 clicks at 0.40 were billed 5.00 under a daily budget of `5.000`. An unquoted `1,000` set a daily budget of 1 and a total one of 0.
- **Cause:** rates had their own pattern for amounts, and the cluster compared only the value with the currency's places.
- **Fix:** tables and flags use the events' readers of amounts, dates and names (`cli/typed.py`). `5.000` needs `--decimal`, unless the table's other amounts prove a decimal comma. The API refuses it for a currency with fewer than three places. Two cells such as `1,000`, `1,500` and `2,50` are refused.
- **Cost:** a table whose prices all have three places, or with whole prices such as `2,50` in two cells, needs `--decimal point`. So does a budget flag with three places in dinars. A program that sends `"100.000"` must send `"100.00"`.
- **Test:** `test_no_budget_or_credit_is_taken_for_a_thousandth`, `test_a_table_takes_the_amounts_and_dates_that_events_do` and nine cases of `test_a_doubtful_file_is_refused_with_its_cause` in `tests/cli/test_rates.py`. One older test used `0,40` as its invalid price, and now uses `$0.40`.
- **What remains:** a price of `1.500` in a flag or through the API is one and a half.

## `12,500` in a row that lacks its last cell

The first fix refused `1,500` but took `12,500` for a daily budget of 12 and a total one of 500, since nothing tells the two readings apart. That is the reason to refuse it.

- **Fix:** two cells that could be one grouped amount are refused, unless joining them would move a word such as `USD` under a price or budget.
- **Cost:** a row with budgets such as `100,500` needs `--decimal point`, or quotes around a cell. `100,5000` needs nothing.
- **Test:** two more cases of `test_a_doubtful_file_is_refused_with_its_cause`, and `test_two_cells_are_two_amounts_if_the_flag_says_so_or_the_row_reads_no_other_way`.
