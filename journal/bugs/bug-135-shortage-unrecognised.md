# A shortage that a library reported in its own words let events pass a rule

**Found by** a model that tested the core. A rule looked publishers up in SQLite. While the leader had no spare descriptor,
1,000 bot clicks were counted as valid, until the exact counts had none.

**Cause.** Shortages were known by their type, number or message. SQLite says "unable to open database file", as it does for a
missing folder, so the error was taken for the event's.

**Fix.** Causes, contexts and groups of an error are followed. When a rule raises anything else, the process also tests itself:
it takes 64 MiB, 16 descriptors and 4 threads at once. If that fails there is no verdict. It does so before and after the search for
the events at fault, so a shortage that has ended by the first test leaves calls that succeed.

**Not chosen.** More messages would cover only the libraries that we thought of. Treating every error that screening didn't log as the
machine's would be exact, but would end nodes for ever on events that older releases logged without a record of their errors.

**What remains.** The test is evidence, not proof. It misses a rule that needs more than those amounts and hides why it failed,
and a shortage that begins and ends within one search.

**Cost.** Two such tests for each batch in which a rule raises; not measured. A node that is that near its limits ends on a rule's ordinary error.

**Tests.** The two `test_a_lack_of_…` and `test_a_wrapped_shortage_is_one` in `tests/counting/test_shortages.py`.

## Level 8: the log says where a rule may raise

**Found by** a model that wrote none of the code. Its rule opened 32 SQLite files while the nodes had 24 descriptors to spare. The test of 16 passed,
so 110.00 was billed for 10.00.

**Cause.** Counting could not know whether the trial had seen the same error. The timeline kept only a hold on invoices, which an acceptance deletes.

**Fix.** The timeline keeps each trial's reports (rule, advertiser, minutes) among the epoch's exemptions, so they reach every path that counts. An epoch that is ordered at
level 8 is `strict`: an error outside a report raises `DefinitionFailed`, as a definition's does. The replica lets others lead. If a leader still fails after 15 s, it logs
exemptions, which hold invoices. Before the first of those, a leader that was running when the events were written ends its process once, if a new child can judge them.

| Option | Result |
|---|---|
| An exemption for each event on which the trial raises | Exact, but the 10,001st suspends the rule for everyone, so one advertiser's bad field would let all bots in. Not built. |
| Exempt once every replica has failed, without a restart | Built first. The script then showed 111 valid impressions for 10, with the invoice held (409). |
| Never exempt what a new child can judge | A rule that fails only in a node, as with a connection that is bound to a thread, would stop its partition and could not be lifted. Not built. |
| **Give way, restart once, then exempt** | The script holds, with 10 and no hold. |
| Make existing epochs strict at the upgrade | Their accepted errors left no record, so each would need a first strict minute. A new order does the same. Not built. |

**Cost.** Nothing is added to a call that succeeds. While the error lasts on every replica, the partition neither saves nor answers, for 15 s after the last handover and again after a restart.
An epoch keeps up to 10,000 reports. Later ones name no advertiser, and hold all of the partition's invoices for their minutes.

**What remains.** A report covers its advertiser's whole minute, so a hidden shortage can pass further events there. Their invoice waits anyway, unless it was already accepted.
Epochs of earlier levels still depend on the test of spare resources, which therefore stays. Under a strict epoch that test can only withhold an exemption.
If only the archiving workers of all replicas are short, nothing is restarted, and the events are exempted.

**Tests.** `tests/simulator/test_rules_that_come_to_fail.py`. One of them shows that the checker sees the wrong counts under an epoch that is not strict.
The simulator's rule now also raises on some events, so every seed with a custom rule checks that each path has its reports.

**A mistake on the way.** `strict` first had the default false. Orders and books encode epochs whole, so a node of 0.7.0 refused an order that a new node had written during an upgrade.
The upgrade test with mixed releases found that. The field is now unset unless it is true.
