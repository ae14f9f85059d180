# Bug 1283: during an upgrade, giving up a block was final and no longer guarded

**Found by** a model that wrote none of the code, while it checked the tests that [the fix of bug 199](../giving-up-deletes-nothing.md) had deleted.

**Cause.** `accept-loss` lost its refusals for a frozen holder and a paused copy, because a copy that turns up is listed again. But the log remembers a given-up block only from level 7.
Before `finish-upgrade`, a holder that woke would delete the last copy, where 0.6.0 would have refused the command.

**Fix.** A served block is refused with 409 until the upgrade is finished. That costs only time. Archives are remembered at any level.
Bringing back the search for partial copies was rejected: it never saw them all.

**Test.** The last one of `tests/simulator/fleet/test_given_up.py`.
