# One unanswerable receipt filled a sender's buffer

- **Status:** fixed.
- **Found by** a model that tested the clients.
- **How it showed:** every advertiser's events were refused.
- **Cause:** receipts were settled in order, up to the first that was not due.
- **Fix:** each has its own time to be asked again: an eighth of its age, up to a minute or half the timeout. A sender
  asks once a turn, and takes a passing error for "not yet".
- **Test:** `tests/client/test_stuck_receipt.py`.
- **Options and cost:** Asking all at each turn could mean 100,000 requests a second. A turn ends after 32 questions
  without a result, where it ended after one. A receipt that covers a dead partition and others holds all of its events.
