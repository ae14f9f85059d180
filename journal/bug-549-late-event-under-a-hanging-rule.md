# Bug 549: one late event under a hanging rule stopped a spread partition

**Found by** a model that wrote none of the code. A rule began to hang on every event, and was lifted. One late event for a minute that it
still governed then stopped all reads and closings.

**Cause.** One log screens events before it saves them, and refuses them if the rule fails whatever the event. A stripe screens them after saving.
It had no such way out, and tried for ever.

**Fix.** Such a failure suspends the rule once the events have waited for 15 s. Before that the leader gives way, so a fault of one node suspends nothing.
The events are unjudged, and their invoices wait, as after any suspension.

Every process also called each rule once, without a limit, when it bound the rule ([bug 263](bug-263-rule-loads-slowly.md)). It no longer calls a suspended one.

**What failed.**

- Each leader first waited 20 s from its own first failure before a last trial. A trial takes 10 s, and leaders take turns, so the script gave up after 73 s.
  Deciding after the trial took about a minute. Counting from the saving needs no state, and the whole script takes 30 s.
- The first test never ended: its sender offered the event to the home, which rightly refused it.
- Screening before saving too was not built. It doubles the calls, and a rule can still begin to hang between the two.

**Cost.** The partition's reads wait for two trials. After a longer backlog, one leader's failure is enough to suspend the rule.

**Still open.** A process that starts while a rule hangs, and is not suspended, still calls it without a limit.

**Tests.** The first test in `tests/simulator/test_sick_stripes.py`, and `tests/counting/test_hopeless_rules.py`, fail without the fix. The finder's script held three times in three.
