# Bug 929: a replay that had lost minutes was activated while its partition had no leader

**Found by** a model that wrote none of the code. With two of three nodes paused, an activation that had just got 409 got 200. The invoice credited 100.00 of 200.00.

**Cause.** The check of bug 803 took a partition that didn't answer in 1 s for one that had lost nothing.

**Fix.** It waits up to 5 s for every partition, and otherwise the activation gets 503.

The check for absent archives had the same mistake, and one silent partition even discarded the others' objections. The first fix left that, although the manual promises a refusal. It now needs every answer too.

**Cost.** No replay can be activated while any partition lacks a leader. Rules without a replay still can.

**Tests.** `tests/node/test_activation_without_a_leader.py`, and `test_order_beside_a_silent_partition.py` beside it.
