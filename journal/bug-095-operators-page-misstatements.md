# Smaller misstatements on the operators' page

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the web pages in Chromium.
- **How it shows:** The operators' page has smaller faults: "Block or unblock" reopens on its last action, a double
  click on a dialog's button reaches the table below, and some messages about running, paused or activated replays
  mislead.
- **Suspected cause:** several, in `admin/draft.js`, `admin/replays.js` and `admin/refusals.js`.
- **Test:** `tests/known_bugs/test_095_operators_page_misstatements.py`, expected to fail. It covers the form's action
  only.
