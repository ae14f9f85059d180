# An event that arrived in a shortage of threads was logged untried

**Found by** a model that tested the core. A rule used a thread, and hung on one user agent. That event came while only the
leader was at its `RLIMIT_NPROC`, and got no exemption. Every replica then hung on it, and a restart of all didn't help.

**Cause.** The sandbox had two answers, a fault or none. So that a shortage would [exempt nothing](../errors-of-shortage.md), it
answered "none", which means "tried, and passed". It did the same if the rule raised on the bare event, before any real one was tried.

**Fix.** A shortage is `Fault.DENIED`, which is repeated once in a new child, and then refuses the events. A rule that raises
on the bare event is tried on the real ones all the same. Refusing those too would stop a partition whose rule has lost a data file.

**Cost.** Events are refused while the shortage lasts, until [another replica leads](bug-137-shortage-leader-stays.md). An event on which a rule
always runs out of threads is always refused, with those that are tried beside it.

**Not mended.** A log that already holds such an event still hangs its replicas.

**Tests.** `test_events_that_met_a_shortage_do_not_count_as_tried` and the next in `tests/counting/test_shortages.py`. A test in
`test_plugins.py` had asserted the wrong answer, and now expects the refusal.
