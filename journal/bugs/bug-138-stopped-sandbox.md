# A frozen sandbox was never replaced

**Found by** a model that tested the core. The child that tries rules got `SIGSTOP`. 150 s later every request still failed, and
status was clean.

**Cause.** A call is charged only for [time in which it computes or sleeps](bug-163-busy-machine-exempts.md), and had no other deadline. Its
worker kept polling, and so looked alive.

**Fix.** A stopped child is replaced at once. That is checked before a call is sent too, since a large one would block on the
pipe. So is one that has neither computed nor slept for 30 s, as on a hung mount. Both count as `Fault.DENIED`: charging the time to
the rule would exempt events for the machine's fault.

**Cost.** One more look at the child's state for each call. A child that gets no CPU at all for 30 s loses its call.

**Tests.** `test_a_stopped_child_is_replaced` and the next in `tests/counting/test_shortages.py`. The hung mount is imitated.
