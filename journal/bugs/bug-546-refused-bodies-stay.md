# Bug 546: refused bodies stayed in memory

**Found by** a model that wrote none of the code. Chunked bodies of 4 MB that got 429 grew a node by 1.2 GiB in 17 s.

**Cause.** The refusal was raised from a future that a local variable held. Future, exception, traceback and frame formed a cycle, and the frame held the body.
Nodes run the cycle collector rarely. Failed calls between nodes and refused jobs of the workers' queue had the same cycle.

**Fix.** The refusal is now a result, and is never raised. The other two places drop their future before the exception leaves.
A leader's proposals have such a cycle too, but only once for each change of leader, so they were left.

**Cost.** None.

**Tests.** `tests/gateway/test_freed_memory.py` runs without the collector, and all of it fails without the fix. The finder's script held three times in three.
