# Bug 929: a replay that had lost minutes was activated while its partition had no leader

**Found by** a model that wrote none of the code. With two of three nodes paused, an activation that had just got 409 got 200. The invoice credited 100.00 of 200.00.

**Cause.** The check of bug 803 took a partition that didn't answer in 1 s for one that had lost nothing.

**Fix.** It waits up to 5 s for every partition, and otherwise the activation gets 503.

**Cost.** A staged replay can't be activated while any partition lacks a leader. Rules without a replay still can.
An order that is activated as it is made still passes over a silent partition's lost archives. Its replay then waits for them, and no preview has promised anything.

**Test.** `tests/node/test_activation_without_a_leader.py`

**Still open.** That order contradicts `docs/lost-files.md`, by which a replay over an absent archive can't be activated.
`tests/known_bugs/test_929_order_beside_a_silent_partition.py` is expected to fail: an order that has just got 409 gets 202 once two of three nodes are killed.
