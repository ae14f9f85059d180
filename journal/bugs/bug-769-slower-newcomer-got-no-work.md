# Bug 769: a new machine that measured slower got no work

Found by a test that failed by chance. A fourth node had no replica after 60 s, and no node had logged anything about it.

**Cause.** A machine that takes over 1.2 times the usual time for a fixed piece of work took no replica for balance, even if it had none.
That this failed the test is inferred, since the measurements aren't logged. In 24 repeats the replica came 16 to 19 s after the node, and a node's speed is known after about 18 s.
So a late first move meets the measurement, which is noisy on a shared machine.

**Fix.** A slower machine may take a replica if it has none. Its handicap still weighs on leading.

**Cost.** It can be given one replica more than before. No tester has tried this fix.

**Test.** `tests/control/test_slower_newcomer.py`. Two of its three cases fail without the fix.
