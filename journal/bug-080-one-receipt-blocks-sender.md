# One unanswerable receipt makes a sender refuse all events

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "clients".
- **How it shows:** One late event of a partition that then goes down can fill the Python sender's buffer, so that it
  refuses every advertiser's events.
- **Suspected cause:** receipts are settled only in order, so later pending events are never released
  (`client/receipts.py`).
- **Test:** `tests/known_bugs/test_080_one_receipt_blocks_sender.py`, expected to fail.
