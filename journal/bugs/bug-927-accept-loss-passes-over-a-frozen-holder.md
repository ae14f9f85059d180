# Bug 927: under traffic, `accept-loss` gave up a file that a frozen node held

**Found by** a model that wrote none of the code, in 3 runs of 3. The order got 200, and the thawed node later deleted the last copy.

**Cause.** The fix of bug 822 knew a frozen node by its open connection. Under traffic that node's window fills, and the kernel ends the connection after 2 s. A new one gets no handshake, which counted as a stopped node.

**Fix.** A holder without a session counts as frozen while its port takes a connection, and nothing notices that it has ended. The order then gets 409, which names it.

**What failed.** At first any listener counted. Another model put a new node at a dead one's address, and the loss could then never be accepted.

**Rejected.** Requiring a refused connection: a machine that is gone refuses none, so its files could never be given up.

**Cost.** One more connection attempt for each holder that is down. A frozen node whose queue of 4,096 connections has filled counts as down, as one that is cut off does.

**Test.** `tests/storage/test_frozen_holder.py`, which went with this check once [giving up deleted nothing](../giving-up-deletes-nothing.md).
