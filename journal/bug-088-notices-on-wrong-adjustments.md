# An invoice quotes notices on adjustments that they didn't cause

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the web pages in Chromium.
- **How it shows:** The invoice page and its CSV can quote a replay's notice on adjustments that the replay didn't
  cause, and drop all notices silently if they can't be read.
- **Suspected cause:** `advertiser/notices.js` matches notices to adjustments by their span of time only.
- **Test:** `tests/known_bugs/test_088_notices_on_wrong_adjustments.py`, expected to fail. It covers the wrong quotes in
  the CSV.
