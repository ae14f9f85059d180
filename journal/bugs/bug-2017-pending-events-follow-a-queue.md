# Bug 2017: a test cluster's late events follow a queue into production

- **Found by** a model that wrote none of the code.
- **How it showed.** 100 clicks that a test cluster had acknowledged as pending also counted in an unrelated one.
- **Cause.** The queue stored pending events without their receipt or mark, so the next sender took them for new.
- **Fix.** `N.receipt` holds both beside `N.events`, and the next sender follows the receipt. If the cluster doesn't know it, the marks decide: foreign events join the kept ones, and others go again.
- **Cost.** A second small file for each pending batch. In return a restart no longer resends pending events.
- **Test.** `test_pending_events_follow_a_queue_only_to_a_cluster_that_replaces_theirs` and `test_pending_events_without_a_sound_receipt_are_sent_again` in `tests/client/test_resending.py`.
- **What remains.** Pending events that 0.7.0 left in a queue have no receipt, and are sent to any cluster.
