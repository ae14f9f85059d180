# Bug 507: `accept-loss` gave up late events, and marked nothing

**Found by** a model that wrote none of the code. 100 of 150 acknowledged impressions were billed, and neither window nor invoice was `incomplete`.

**Cause.** The mark was set only if events already waited when the loss was accepted. Events that were saved, and not yet archived, joined the absence in a later step.

**Fix.** That step sets the mark too. This changes a record's effect, so it needs level 6. Reaching that level also marks the minutes that earlier releases missed.

**Not chosen.** Waiting for a step before accepting needs no level, but more events can be saved in between.

**Cost.** Until an upgrade is finished, the mark is still missing. Invoices that were issued before it don't get it.

**Tests.** Both cases of `test_events_that_are_archived_after_their_archive_was_given_up_mark_its_minutes`, in `tests/simulator/test_lost_files.py`, fail without the fix.

**The first fix was incomplete,** as a model that tested it showed. An invoice that was issued in the up to 10 s before that step never got the mark. After an accepted loss, an invoice
now has the step taken first (`test_an_invoice_just_after_an_accepted_loss_is_marked_for_its_late_events` in `tests/storage/test_lost_files.py`).
