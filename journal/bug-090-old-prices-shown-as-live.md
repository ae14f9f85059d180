# Old prices are shown as live

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the web pages in Chromium.
- **How it shows:** After a change of prices, an open advertiser's page shows spend at the old ones for up to a minute,
  marked as live.
- **Suspected cause:** rates are read once a minute, and play no part in the page's freshness (`advertiser/main.js`).
- **Test:** `tests/known_bugs/test_090_old_prices_shown_as_live.py`, expected to fail. The page's next reading of the
  rates could fall into the test's wait, so it is not strict.
