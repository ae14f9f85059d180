# Bug 2431: a test expected a suspension that only a fast machine reaches

**Found by** CI, which refused a submission for `test_a_resend_counts_once_after_a_suspension`. It had failed once before, at a load of 170.

**How it showed.** After 100 events on which a definition raises, the list of exemptions held no suspension.

**Cause.** The test was wrong. A leader suspends a plugin after 40 failed calls in a minute, and the test took for granted that its 100 events would come as one batch.
On a slow machine the search outlasts the gateway's wait, so the client halves the body: on a crowded core it went from 101 events down to 1.
The leader also gives way for slowness, which discards its search, and the next one counts from zero. Each event then gets an exemption of its own, which is as right as a suspension.

Two guesses were wrong. A turn of the minute plays no part, and the answer about exemptions is never older than a save.

**To see it.** Let `sandbox._fork` sleep for 0.8 s in the nodes. The old test then fails with the very message of CI, and the new one passes.

**Fix.** That test's nodes bear no failed call, so the first one suspends, at any speed. Its events and assertions are unchanged.
The limit itself is checked by the new `test_a_leader_bears_forty_failed_calls_in_a_minute_however_the_events_come`, and on real nodes by
`test_a_cluster_counts_through_a_hostile_rule_and_the_runbook_lifts_it`, which always sends its whole body.

**Elsewhere.** No other test expects a suspension after sending through the client. A replay task counts its failures with no clock.

**Cost.** None.
