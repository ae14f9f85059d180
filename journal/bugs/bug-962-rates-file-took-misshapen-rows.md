# Bug 962: a table of rates took short rows, and dropped those above its header

- **Found by:** a model that wrote none of the code.
- **How it showed:** a row without its empty `campaign` cell priced a campaign named `2.75`, and the invoice was 100.00 for 40.00. A sheet that was sorted with its header lost the rows that came before `advertiser`. Both ended with exit 0.
- **Cause:** short rows were padded, and up to 20 lines were skipped as a title, unread. `import` already rejected both shapes.
- **Fix:** both are refused with their line. A line above the header is a row if it has a price, currency or zone in that column.
- **What failed:** letting a row leave off its remark. Another model showed that such a row may as well lack an earlier cell. One test's table did leave them off, and now has the delimiters.
- **What remains:** `2,50` with a decimal comma, in a row that also leaves off its remark, has the right number of cells. Nothing tells it from two prices.
- **Cost:** a file that left off empty cells must now write their commas.
- **Test:** five cases of `test_a_doubtful_file_is_refused_with_its_cause` in `tests/cli/test_rates.py`. Its one short row was refused before too, and now has the new message.
