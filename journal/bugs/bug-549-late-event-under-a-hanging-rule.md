# Bug 549: one late event under a hanging rule stopped a spread partition

**Found by** a model that wrote none of the code. A rule began to hang on every event, and was lifted. One late event for a minute that it
still governed then stopped all reads and closings.

**Cause.** One log screens events before it saves them, and refuses them if the rule fails whatever the event. A stripe screens them after saving.
It had no such way out, and tried for ever.

**Fix.** The leader tells its home of such a failure, and gives way. A second node that fails likewise suspends the rule, and so does the first if none has relieved it in a minute.
The events are unjudged, and their invoices wait, as after any suspension.

Every process also called each rule once, without a limit, when it bound the rule ([bug 263](bug-263-rule-loads-slowly.md)). It no longer calls a suspended one.

**What failed.**

- Each leader first waited 20 s from its own first failure before a last trial. A trial takes 10 s, and leaders take turns, so the script gave up after 73 s.
  Deciding after the trial took about a minute.
- The next version suspended the rule once the events had waited for 15 s. A model that wrote none of the code broke it. Two stripes on one faulty node share a worker, so the
  second trial ended after 20 s, and 89 bots counted as valid. A worker now also remembers a hang for 5 s, so that the jobs behind it fail at once.
- The same tester found that a plugin's sound definition was suspended with the rule, since it is opened with its rules. The rules are now tried first.
- The first test never ended: its sender offered the event to the home, which rightly refused it.
- Screening before saving too was not built. It doubles the calls, and a rule can still begin to hang between the two.

**Cost.** The partition's reads wait for up to two trials. Two faulty nodes suspend a rule that the third could have applied.

**Still open.** A process that starts while a rule hangs, and is not suspended, still calls it without a limit.

**Tests.** The first test in `tests/simulator/test_sick_stripes.py`, and `tests/counting/test_hopeless_rules.py`, fail without the fix.
The second fails with the wait of 15 s. The finder's script held three times in three.
