# Counts that an accepted loss left too low carry no mark

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "billing".
- **How it shows:** After `accept-loss`, counts that are too low are served as exact and invoiced, with nothing to mark
  them.
- **Suspected cause:** answers and invoices don't look at the timeline's accepted losses.
- **Test:** `tests/known_bugs/test_047_no_mark_after_accepted_loss.py`, expected to fail. A damaged minute's window and
  invoice must each have a field that a sound minute's lack.
