# Bug 2474: a sender's `close` could raise for an event whose `offer` was interrupted

- **Found by** CI, in which `test_an_interrupted_offer_harms_no_other_event[1-False]` failed once: `Undelivered: 1 events were not delivered: None`.
- **Cause,** by reading: a signal between storing an event and counting it leaves a batch with one event and a count of 0. It is sent, but a flush didn't wait for it. If the next batch was answered first, `close` found it still there. No other event was harmed.
- **Fix:** a flush also waits for a batch that has events but no count. That costs nothing.
- **Test:** `test_a_flush_waits_for_an_event_that_was_stored_just_before_an_interruption`. No new tester has tried it.
