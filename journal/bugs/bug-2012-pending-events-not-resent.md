# Bug 2012: a sender resends its saved events, but not its pending ones

- **Found by** a model that wrote none of the code.
- **How it showed.** After a return to snapshots, 100 late events were never sent again, and `close` raised nothing.
- **Cause.** Pending events went again only on a receipt's 409. A receipt beyond the log's end got `"saved": false`.
- **Fix.** Receipts go to the judge of marks, so that one gets 409. A sender that finds a mark lost also resends at once the pending events of that mark's runs, which works at level 7 too.
- **Cost.** Some pending events that were not lost go again, and count once. A receipt of a stripe waits for the next round if its position has yet to be gathered.
- **Test.** `test_pending_events_go_again_when_their_mark_is_lost` in `tests/client/test_resending.py`; `test_a_receipt_of_a_discarded_history_is_refused` in `tests/timeline/test_histories.py`.
- **What remains.** Nothing known.
