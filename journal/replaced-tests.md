# A check of the tests that were replaced after 0.5.0

A model that wrote none of these changes compared each test with its version in `7aa73272`. It also ran the deleted tests of bugs 188, 388 and 391, unchanged, on the new code.

| Change | Verdict |
|---|---|
| `072772c4`: floods run last, on cores of their own | **As strict** in every load, limit and assertion. The nodes still share one core. Other tests, and the flood's own clients, no longer take part of it, which makes passing easier and is the purpose. |
| `3d6b6976`: nodes stay up through a resize | **Accepted, though slightly looser** than before `c64245bc`. A new coordinator's first status may call a running node `unknown`, which is true until it has heard from it. `down` fails as before. |
| `3d6b6976`: the caveats of bug 120 | **Stricter.** All six old phrases must stay away, and each of the three present ones is expected by itself. |
| Bugs 115 and 117: moved, without their marks | The same loads and limits, but [the marks went too early](ci-runs.md#repeats). Both are back. |
| Bug 116: renamed | Unchanged, with its mark. Bug 112's test kept its mark too. |
| Bug 188: deleted | **Not replaced,** and it still fails. It is back, with its mark. |
| Bug 272: moved | **As strict.** The body and its limit of 1 s are the same. Its fake gateway now obeys `wait`, as the real one does. |
| Bug 388: moved | It also checks the answer's content, but **allowed 20 s in place of 8.** The limit is 8 s again. The old test passes. |
| Bug 391: replaced | **Stricter.** It demands the same six events with every check of the oracle on, and checks cursors and receipts. The old test passes. |

Some single tests also left files that remain, along with the mechanisms that they tested: the limit on parsed requests, the gate's measure of lateness,
the longer wait for silent connections, and the first rules for spreading. Those were only listed, and their successors were not compared line by line.

## Tests that the fixes of 0.6.0 changed

Models that wrote none of them read each change, up to `3cad09c5`, and found no load, limit or seed eased. They noted:

- A wait had weakened the pipe's test, and the note of commits masked two cases of a second crash. Both are mended.
- The tests of bugs 115 and 117 are expected to fail again, so a regression there no longer fails CI.
- After `trust-disks`, the simulator's oracle takes the reach of the loss from the product, and copies a rule of bug 690's fix. So it is less independent.
- The test of a cut-off coordinator lengthens its 10 s, and so doesn't check that time.

Nobody else has checked the last correction of bug 512, or the script that replaces bug 542's.

## Later changes, up to `c5719374`

Three models each checked one area, and a fourth then read all the changes. None had written any of them. A verdict comes from reading, unless it names a run.

**One change hid a bug.** After a failed run, `3e1c666f` made the history check expect no closing if a lost archive had open windows.
The manual allows that only when a fold is rebuilt, and nothing had restarted. The change is undone, and the failure is [bug 753](bugs/bug-753-lost-archive-hides-a-spread-partitions-windows.md).

### Changes against chance failures

| Change | Verdict |
|---|---|
| `4bcaa260`: a paced worker's reads | **The same limit, on a virtual clock.** With the bucket's bytes uncharged, it failed with 43 MiB. It no longer bounds what a fast machine reads between two of the pacer's looks, and neither does the product. |
| `6e345e9a`: rules that sleep | **As strict.** All four cases that were run failed when the sandbox counted a quarter of the sleep. |
| `6e345e9a`: the order of requests, and a refusal under TLS | **As strict.** The bytes and the assertions are the same. |
| `bbce8f7a`, `9b3d0719`: a lost receipt, and a paused leader | **As strict.** |
| `52959376`: nodes stand still while a file's copies are harmed | **As strict.** A repair can no longer undo the fault. |
| `4e35ee0a`: waiting for step workers | **Stricter.** The workers that it holds now surely exist. |
| `3eb7efe3`, `5b8fce0d`, `78fc9b83`: `random`, `secrets` and the hash seed are pinned | **No check is eased, but a repeated run explores less.** A bug that needs another draw now takes another seed. Child processes still hash differently, as a run showed, and ports are still drawn by the system. A run without `-n` has no fixed hash seed, so repeat a failure with `PYTHONHASHSEED=0`. |
| `20cd8715`: `gc.freeze()` after collection | **As strict.** What a test makes is still collected. Nodes freeze their own objects likewise. |

### Changes that came with fixes

| Change | Verdict |
|---|---|
| Bugs 199, 509, 524, 563 and 568: moved, or narrowed to what remains | **As strict or stricter.** The old cases are now passing tests. Those of the last four were also run unchanged. |
| Bug 510: narrowed | It took any wrong count for the expected failure. That is mended. It no longer checks the import's message. |
| `9dfd083d`: another source's rows | A needless `--apart-from` masked bug 743. The test now goes without it, and is **stricter.** |
| `3f57763c`: rows that a partition rejects | **Accepted.** It is stricter on double counts, but excuses a conflict for the rest of a disturbed seed. |
| `1bc9ae37`: the test of an outage of all etcd was deleted | **Not replaced, and what it guarded came back:** a bad type stalled a sender. `09396ac9` restored the behaviour and the test. |
| `9c04d6b0`: bug 566's test lost its restart | Slightly narrower. The old test came back when `f5ba7309` undid that fix. |
| `8592536b`, `bb2f42bd`: edits of prices | **Stricter,** by more cases. The model follows bug 760's rule, and still demands equality. |
| `0bda8502`: the story's invoices | **As strict.** The rig supplies archives and rules when asked, as the leader does. |
| `4e312da0`: planned stripes | **As strict.** The home now works, so the new listing can't satisfy the test. `AskHistory.route` is rightly exempt from the check of upgrades, since it changes no record. |
| Fakes, stubs, `put_back` and moved helpers | **As strict.** The simulator's disks are never `garbled`, so only `tests/storage/test_last_batch.py` tries that rule. |

### Changes for spread partitions

| Change | Verdict |
|---|---|
| `f107edf5`, `d196011b`: tests of disks and backups | **As strict** on one log. When spread, two of them use only one share. |
| `3e1c666f`: totals after `trust-disks` | **Accepted.** It waits up to 60 s, and only for the documented 503 of a spread partition's recount. The totals must still be exact. |
| `b01755b0`: `clock-of-leader` | **As strict** on one log. With `--spread`, it may hit a node that leads nothing, where it used to crash. |
| `00c7599a`: the upsets | **Stricter,** by a check of holders, a story and a planted bug. |
| Two skips in `tests/spread.py` | Both tests still run on one log. |

Another model checked two more changes, and found both as strict: the ids of `bulky` in `tests/backup/test_faults.py`, and the oracle's barriers after `trust-disks` ([seed 3088](checking-spread-partitions.md)).
By its reading, the oracle now also keeps an `Opened` that the partition undoes, which could fail another seed wrongly.

## Tests that changed after `d41f456c`

A model that wrote none of the changes read each one, up to `c93603a5`. No limit or seed was eased, and nothing under `checks/` changed.
It found one new retry and one lost case, and mended both.

| Change | Verdict |
|---|---|
| `9d67a2ed`: `check_lost` asked again after `NotLeader` | **The retry is gone.** It hid no fault. The home had just opened its forgotten stripes again, and looked settled for 32 ms. Their first round then marked them as broken, so the leader rebuilt its fold and dropped the call, which a gateway would repeat. The test now waits for that round, and asks once. It passes on the commit where it failed. |
| `9d67a2ed`: a cut waits for a recount *beside* a replay | **As strict at level 6, but it lost the older path.** Below that level the recount still waits *behind* the replay. `simulator/test_missed_windows.py` now tests that, and fails if the cut doesn't wait. |
| `6b7904cc`: the oracle's barrier at minute 0 | **A correction, and as strict.** In seed 3627 of `--upsets mixed`, a new cluster opens stripes at log time 0, under a second before their first barrier. The oracle took that 0 for "no stripes". |
| `HARMLESS` gains `senders_until` and `senders_times` | **Right.** 0.5.0 ignores both fields, and no record holds them. A stripe that it leads stays unheard, so bug 860 remains there. |
| `2b3a7e8c`: hanging identities at ordinary priority | **Accepted, though easier on a busy machine,** which is the purpose. Loads, limits and assertions are the same. These tests no longer meet a starved plugin; `counting/test_sandbox.py` does. |
| `2b3a7e8c`: `wait` blames the store | **As strict** on the cause, since the first real obstacle must name it. That may now take over 1 s. |
| `2b3a7e8c`: held steps | **Stricter.** It also holds workers that start later. |
| `2b3a7e8c`, `0e3d4709`, `a88777b0`: waits for a restarted node or a new coordinator | **As strict.** Each awaits a precondition, and the check still gets one try. |
| `9f55301d`: a live event once the clocks are right | **Accepted,** with the same 5 s. The old event was late, so it also waited for a step, and took 2.4 to 5.2 s. |
| `65ab08f6`: one test spreads only its first partition | **Accepted.** It needs the second to go on, and that one's stripes could lie on the paused nodes. |
| Bug 564: the tests of `may_miss_changes` | **Stricter.** The same faults now check the verdict itself. They lengthen `ASK_S`, and so don't check that time. |
| Bugs 751, 753, 754 and 761: moved, without their marks | **As strict or stricter.** A home that goes back past a resize must now keep 7 events in place of 4, while the logs last. |
| Bug 750: narrowed | **Accepted.** The old case passes only for a merge at level 6. A merge below that level stays a known issue, and has since got a test of its own. |
| `1017097d`: the model of measures keeps expired minutes' epochs | **Stricter.** It no longer takes those from the product, which now forgets their lists. The answers must still be equal. |
| `a41c5e38`: a new leader's first homes | **Stricter.** It checks where a file goes, both while a holder is down and once another is gone. |
| Fakes, the shapes of results, and Kafka's doubled `--topic` | **As strict.** |

| New format | Beside 0.4.0 and 0.5.0 |
|---|---|
| `CaughtUp`, an archive's `origin`, `Job.position`, `Carve`, `Vouch`, `AskFate`, `SendAgain`, `is_cut_from_store`, and expired short lists | Only at level 6 |
| `AskTypes`, `TryStore`, `AskCoordinatorsCheckIn` and `Relayed` | Sent at any level. Old nodes refuse or drop them, and the senders allow for that. |
| The floor in a stripe's rules | 0.5.0 never reads it. |

That comes from reading both releases' code. `tests/upgrade/test_shapes.py` and `test_simulated.py` passed too.

## From `c93603a5` to `21721d37`

A model that wrote none of the changes read each one. No limit, load or seed was eased, and nothing under `checks/` changed.

| Change | Verdict |
|---|---|
| `6678d206`: the fake log in `test_overload_spares_others.py` gains `base=0` | **As strict.** The product now reads that field. At 0 it never gives the fold up, and the assertions are the same. |
| `test_delivery.py`, `test_arrivals.py`, `test_placement.py` and `test_cut_from_the_store.py` | **Stricter.** They only gain tests. |
| `21721d37`: the mark of bug 868 in `tests/spread.py` | Not judged here |

## The simulated fleet's sender

[Bug 956](bugs/bug-956-simulated-sender-keeps-its-series.md) gives each attempt in `tests/simulator/fleet/traffic.py` a new series, as a gateway's resend has. Limits, loads, seeds and assertions are the same.

## After `21721d37`

Three models that wrote none of the changes read them, that one included, and found each as strict as before.

| Change | Remark |
|---|---|
| Bug 868's set-up | Stricter, since its mark is gone |
| The simulator's dashboards skip answers at lost cursors | After a loss, they would not notice a sound cursor that is refused. |
| `test_joined_archives.py` and the planted `no_fence` | Every seed still runs with every check. |
| `test_held.py` | It fails without the reminders. `test_slow_downloads.py` now checks their interval. |
| `test_slow_rules.py`, `test_rates.py` and the fakes | They only check more. |

A fourth read the later changes. A row with a decimal comma in `test_rates.py` had come to be refused for being short. As it advised, the row now has its last cell, and the test names the cause.

## Disks that all go back, and a dead leader's message

The simulator's `outdate_disks` puts all three disks back to before the witness, which a takeover must notice. In spread seed 2 they went back to position 51, with a witness of 52 and a commit of 53.
An `Append` of the killed leader then arrived 1.2 s late at a follower's new run, and gave it 52. So the disks reached the witness, and 53 was lost. That is the stated limit of disks that all go back to the witness or later, and no TCP connection outlives both its ends.
This fault now loses the messages that are under way. All other faults still deliver them to later runs.

## Standing fetches, referrals and quicker spreading

A model that wrote none of these changes read them.

| Change | Verdict |
|---|---|
| `4ea2df4f`: a slow leader's time to hand over | **Eased, on purpose:** 3 s without spreading in place of 4, since its partition is now cramped. The other side is stricter. A new test keeps the 4 s for a partition that is not cramped. |
| A light log's `need_of` | It no longer checks the bytes. The line that returns them is unchanged. |
| `154d453a`: the share of updates from a standby | **Looser:** more than the leader's, where it was three times as many. It now counts only updates with windows, and times events in place of cursors, which is stricter. |
| Bug 1601: moved | **As strict.** The same 150 s, and two slower cases. Its longer time-out is the real one. |
| `tests/serving/sessions.py`, `feeding.py`, `test_bounds.py` | They only follow the new signatures. |

That model itself replaced the test of a standby's dates for [bug 1740](bugs/bug-1740-standbys-age-trusts-log-time.md). The old one demanded the very ages that were unsafe. Nobody else has checked the new one.

## Admission by the expected wait

A model that wrote none of these changes read them.

| Change | Verdict |
|---|---|
| Bug 1585's test became one in `test_newcomers.py` | **Not as strict.** Its gateway is always told how slow saving is, and the old one had to learn it. The new test is sound for what it covers: all three cases fail without a rule, and two with the old one. But the old scenario [still fails](bugs/bug-1585-admitted-too-late.md#what-is-left), so its test is back, with only the signal changed. |
| `is_behind` became `saving_s = 0.5` in two tests there | **As strict.** That is the least at which nobody heavy gets in, and the assertions are the same. |
| `test_listener.py` patches `_join` in place of `add` | **As strict.** It now covers both lines. |
| `test_bulk.py` turns a sender of short bodies away | **Undone.** It dropped the check that such a sender keeps its connection, and losing it was [bug 1753](bugs/bug-1753-short-senders-locked-out.md). |
| `test_huge_pages.py` shares its set-up with bug 1752's test | Its periods and its assertion are the same. That change is the reader's own. |

## Closings, and bugs 1601 and 1602

A model that wrote none of these changes read them, and ran the tests of bug 1601 with and without its fix.

| Change | Verdict |
|---|---|
| `29cd8714`: bug 1601's test gets real time-outs, and delays of 4.5, 8 and 10 s | **It had lost a case, which is back.** The seed and the limit of 150 s are the same, and 8 and 10 s fail without the fix. But the new case of 4.5 s passed without it, while the old test fails without it and passes with it. So that case has the simulator's time-outs again. |
| `test_writeback.py` | **Stricter.** It checks each call and their order, and errors. |
| `test_workers.py`: a step leaves spare cores | **As strict** for the new rule. A step that windows wait for may now stay idle for 2 s, if it gets 15% of a core. |
| `test_ids.py`: 47 bytes an id | **As strict.** The case with 30 bytes stays. |
| `test_writing_ahead.py`, the test of bug 1602, and the fakes | They only gain cases or arguments. |

## Slow machines and placement, after `d1aea9c2`

A model that wrote none of these changes read them.

| Change | Verdict |
|---|---|
| `outdate_disks` loses the messages under way | **As strict.** All processes are dead at that moment, so only dead runs' messages are lost. The planted `ignoring_the_witness` is still caught. Spread seed 2 has since changed, and passes either way, so the trace above was not repeated. |
| `test_placing_stripes.py`: no bound on trios for machines of one node | **It was looser,** since nothing was checked there. It now demands the exact number. The product changed on purpose: such clusters use up to twice as many trios, so more double failures stop a stripe. |
| The same file: a stripe stays at a handicap of 1.1 and moves at 1.3, in place of 1.25 and 2 | **It was looser for staying.** A stripe now moves from about 1.25 on, and the test demands that it stays at 1.2. |
| `test_lost_time.py`: the bad moment on unsteady hosts | **Changed with the rule.** One second moves nothing, and three do. The heir is now unsteady too, so a bad moment beside a steady heir moves a log, which it did not before. |
| `test_balance.py`: rests that double; `test_spare_standby.py`: saturation | As strict, for the new figures |
| `test_slowness.py`, `test_slow_machine.py` and the fakes | They only follow the new signatures. |

## Budgets, the feed and audits, after `d1aea9c2`

A model that wrote none of the first three read them.

| Change | Verdict |
|---|---|
| `Pacer` in `test_budget_model.py` drives the real `Tracker`, and looks once more if the sheet is behind | **Stricter.** The seeds and assertions are the same. The one look that is not judged leaves `as_of` where it was, and a new test checks that. |
| `test_export_epochs.py` fakes `undecoded_changes` in place of `changes` | **As strict** |
| `test_against_counts.py` also follows hours and days | **Stricter** |
| `test_an_audit_takes_few_samples_of_large_windows` is removed | It demanded [bug 1770](bugs/bug-1770-large-sample-hides-the-others.md), and went with the change that brought it. Its successor demands that a planted bug is found. The remover wrote this row. |

## Two tests that relied on a placement and on a phase

| Test | Why it failed | Now |
|---|---|---|
| `test_a_dead_stripe_shows_in_the_summary…` | It waited for both stripes to share the three idle nodes of six. Placement now spreads them over all six. | It has nine nodes, and kills two of each stripe. The assertions are the same. |
| `test_a_duty_that_outlives_the_leadership…` | It looked 50 ms after a deposed leader woke. The plan hands the log back at the next heartbeat, which other changes had moved to before that. | It looks 2 ms after the node has stopped leading, and still fails without its fix. |

## A second reading of the last changes

A model that wrote none of them read these.

| Change | Verdict |
|---|---|
| The two set-ups above, the audit's samples, the two assertions on placement, and `checks/history/surges.py` | **As strict,** or stricter |
| The dating test in `test_referrals.py` | Stricter against ages that are too young, and **looser** otherwise. Nothing in that file noticed if `Referral.lags` was always false. `test_a_standby_that_answers_but_falls_behind…` was added, and two of its four cases then fail. |
| `test_the_slowest_hands_over…` in `fa775615` | **Partly looser.** It dropped seed 1, and its time without handovers fell from 15 s to 10. Both should be restored. |

Another reader found that the first expected failures of bugs 1701 and 1702 skipped the checks that follow them, and so could hide a loss. As it advised, they now come after all checks.

## A gateway that woke before one stripe's takeover

`test_a_gateway_exposes_the_loss_of_what_it_acknowledged[after it]` once saw no alarm, on spread partitions. It takes one saved event as proof of the takeover, but that proves it for one log only.
In the logs, one stripe never got a new leader. I infer that the gateway woke first and witnessed its position, so that the stripe rightly waited, as in the test's other case. The status was not recorded, and I did not reproduce it.
The test now waits for every log's leader before it wakes the gateway. Its assertions are the same.

A model that did not write the change (`7432c191`) found it **as strict** in what the case is named for. It only adds a wait, which fails the test if a log gets no leader. The gateway is still paused through every takeover, and must still raise the alarm.
That reader did not reproduce the failure either. One order is no longer reached by chance, and no test has it: a gateway that wakes after some of a partition's takeovers and before the others.

## A crowd that stood in two lines

`test_the_oldest_of_a_crowd_are_refused_and_the_newest_served` failed in about one run of twenty. Since the fix of bug 1585, a connection waits among the newcomers until a sweep has seen it, and each line has its own turn.
A trace showed 105 of the oldest in one line and the rest in the other, so some of the oldest were rightly served. I had first blamed the size of a reading pass.
The test now waits until all 400 are established, and passed 30 runs in 30. Its crowd and its assertion are the same.

## A second reading of that crowd, and of the tests of frames

A model that wrote none of these changes read them.

| Change | Verdict |
|---|---|
| `b1ceebe8`, the crowd in one line | **As strict.** It only waits for more, and fails if a connection is never established. With lines that serve the oldest first, the test fails. It no longer meets a crowd in two lines by chance, but no order is promised between lines. |
| `3faaf178` and `7cc028cb`, frames | They only add tests. |

## The simulator's check of holders, after stripes got writers

`tests/simulator/holders.py` guessed a file's log from the order of its nodes. A former leader puts itself first, so the guess failed 12 sound seeds of 24. It is now told the log.
A model that wrote neither version read the change: **as strict.** The same two holders are demanded, of the log that the file really belongs to.
