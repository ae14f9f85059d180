# Bug 1592: a node that its own workers crowd out is named slow

**Found by** a model that wrote none of the code, in a test that had been changed: it now asks only whether such a node is ailing.

**Cause.** [Lost time](../lost-time.md) includes the loop's waits for a core. On a node with a single core, those are often waits for its own workers and serving processes.
Status then names its processor, and its logs may move, although their steps follow them. Only time is lost.

**What bounds it.** Steps and serving run at a low priority. No log moves between saturated machines, and an heir that is slow within 10 s is avoided for 80 s.

**Fix.** Taking the children's CPU time off the loss would hide real losses wherever they run on other cores. So the loss by which a node judges itself is only capped, at the share of its cores
that its own processes did not use. On one core that they fill, that is nothing. On many cores the cap never applies. The node still tells its leaders all that it loses, since it would be a poor heir.

That cap never applied on many cores, and two nodes that shared a core each counted the other's work as lost.

**Fixed in 0.8.0** by [one decider for leaders](../one-decider-for-leaders.md), which deleted the cap. Waits for a core count only as far as other programs take more of the node's cores than of its peer's.

**Tests.** `test_a_node_is_not_slow_for_being_crowded_by_its_own_workers` now asks for both verdicts. It had to be told who used the core, which its old figures left open. In one of its two cases the node and its workers
used only 40% of a core for which the loop waited 75% of the time. Other programs must have had the rest, so that node is still named slow.
