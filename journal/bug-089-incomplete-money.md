# The page's money is incomplete, and its CSV files don't say so

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the web pages in Chromium.
- **How it shows:** With over 200 campaigns, the page prices the smallest at the default price and leaves them out of
  the table's CSV, and it shows 0 for a period in an earlier currency. Its CSV files don't say so.
- **Suspected cause:** the page holds 200 campaigns, and prices the sum of the rest at the default
  (`advertiser/ledger.js`, `advertiser/account.js`).
- **Test:** `tests/known_bugs/test_089_incomplete_money.py`, expected to fail. It covers the chart's CSV.
