# Bug 1592: a node that its own workers crowd out is named slow

**Found by** a model that wrote none of the code, in a test that had been changed: it now asks only whether such a node is ailing.

**Cause.** [Lost time](../lost-time.md) includes the loop's waits for a core. On a node with a single core, those are often waits for its own workers and serving processes.
Status then names its processor, and its logs may move, although their steps follow them. Only time is lost.

**What bounds it.** Steps and serving run at a low priority. No log moves between saturated machines, and an heir that is slow within 10 s is avoided for 80 s.

**Fix.** Taking the children's CPU time off the loss would hide real losses wherever they run on other cores. So the loss by which a node judges itself is only capped, at the share of its cores
that its own processes did not use. On one core that they fill, that is nothing. On many cores the cap never applies. The node still tells its leaders all that it loses, since it would be a poor heir.

**Still possible:** two nodes that share one core each count the other's work as lost.
