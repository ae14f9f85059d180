# Bug 2013: a receipt says `saved` for events whose mark says `lost`

- **Found by** a model that wrote none of the code.
- **How it showed.** After a return to snapshots, other events used the receipt's position again, and none of its 100 events counted.
- **Cause.** A receipt named only a position, and had a test of its own, which knew only skipped ranges.
- **Fix.** Format 3 names the history and the log time, and `partition/claims.py` judges it. An older receipt beyond the log's first name is lost too.
- **Cost.** A receipt grows by 9 bytes, and by about 7 for each log, before Base64.
- **Test.** `test_a_receipt_of_a_discarded_history_is_refused` in `tests/timeline/test_histories.py`. The simulator's receipts now carry their names.
- **What remains.** At level 7, receipts still name only a position. Senders' marks cover those.
