# The campaign table fails with many campaigns and two price changes

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the web pages in Chromium.
- **How it shows:** The advertiser's campaign table stops working with over 200 campaigns and two price changes, if the
  last lies over 7 days into the range.
- **Suspected cause:** `divide()` in `advertiser/feed.js` asks for every minute up to the last change, which is more
  than an answer holds.
- **Test:** `tests/known_bugs/test_087_table_fails_with_two_price_changes.py`, expected to fail.
