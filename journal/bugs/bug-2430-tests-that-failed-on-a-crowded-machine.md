# Bug 2430: tests that failed once on a crowded machine

These failed while 32 cores had a load of 57 to 170.

| Test | How | Cause | State |
|---|---|---|---|
| `test_a_copy_with_another_archive_outlives_the_originals_objects` | Not `healthy` within 60 s | Its log shows a new leader that lost 80% of its time, and gave up its log within a second. Status then calls it slow for 80 s, which is longer than the test waited. | All such waits now go through `wait_for_all_clear`, which outlasts those 80 s. That a sound machine is called slow is bug 1592. |
| `test_every_promise_holds_through_an_upgrade_of_spread_partitions`, three times | The load ended before the upgrade did; twice no recovery within 150 s | Three nodes lead 24 logs. Their loops lost up to 70% of their time, also while all ran 0.7.0, and 24 of 57 terms began for slowness. | The test now has cores of its own, eight in CI. Its load ends after 390 s at most. The last step began at about 160 and 200 s on eight cores, and at 387 s on five shared ones. That a starved cluster recovers so slowly stays open, as bugs 1592 and 1763. |
| `test_a_lack_of_memory_ends_only_that_connection` | A reset | By reading, the planted error also hit the other connection, while it dropped the end of its refused body. | The error is now planted only where there is new input. |
| The garbling case in `tests/bucket/test_archive.py` | Alarms lasted over 60 s | Its logs were not kept. The wait was shorter than the 80 s of the first row. | It now uses `wait_for_all_clear`, and has not failed since. The cause is unproven. |
| The resend test in `test_hanging_identities.py` | Failed at a load of 170, and at the gate | The test's: see [bug 2431](bug-2431-a-test-expected-a-suspension-on-any-machine.md) | Fixed |
| `test_a_crowd_of_repeated_polls_sees_every_event_and_can_still_pipeline_post_and_be_revoked` | One poll was refused, at a load of 60 on 14 cores | Not found. The test did not show the refusal, and the nodes logged nothing. It passed six times on one core shared with 4 to 14 busy loops. Stopping the serving process for 4 s gave a documented 429. | Open. The test now shows the refusal. |

## A test that checked too little

`test_closing_never_waits_for_a_replay_that_is_far_behind` bounded a list that stayed empty, and passed with `HELD_RECORDS` at 10⁹. A model that wrote none of the code found that.
Its tasks took 6 s, and the simulator gives up any call after 5 s, so no round ever ended. They now take 3 s, and late events keep the replay behind.
The test requires that a last round was considered, that a window closed meanwhile, and that the replay switched. Both of its cases fail with the limit at 10⁹.

## Searches that found nothing

- 89 tests that use the current minute ran with that minute ending 0.1 s after they had first read it. Only the crowd of polls failed, and it passed when that was repeated. The tests of upgrades and old folders were left out.
- No strict expected failure that uses a real cluster or a real clock depends on a race, by reading.

## Leads that nobody has run

Models that wrote none of the code read these in the fixes of 0.8.0:

- Holds are keyed by log, so another stripe's late mark may raise a second alarm after `confirm`.
- A consumer's packed marks are unsigned, so they are `foreign` to a new cluster with the old secret.
- Lost invalid events alone may freeze a period, and nothing names a frozen period to the operator.
- `_expire_former` may delete a whole order within its week, if the cut came before the move.
- A books file that can never be read may block `cluster wait`.
- Bug 2295 may also hit a daily budget, if the lost period ends within a day.
- A list in several columns that has no heading, and begins with `agent`, loses that row.
- Accepting a rule's errors frees no room among the 10,000 advertisers that can have reports.
- Restores and evidence are untested with the reports of bug 135.
