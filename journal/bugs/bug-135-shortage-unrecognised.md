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
