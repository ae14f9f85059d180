# `/readyz` stayed 200 on a gateway that could connect to no node

**Found by** a model that tested the log. With a wrong outbound firewall rule, a node refused every event for 30 s, and
`/readyz` gave 200 throughout, so a load balancer kept sending to it.

**Cause.** `/readyz` skips its calls to other nodes while any local replica is in step. A follower was in step as long as it
heard its leader, and that connection is the leader's.

**Fix.** It came with [the fix of the other gates](bug-016-gates-took-a-followers-word.md). A replica is now in step only while the
leader sees it sync, which takes the follower's own connection. After 3 s `/readyz` falls back to calling the other nodes, and fails.

**Test.** `test_a_gateway_that_can_connect_to_nobody_is_not_ready` in `tests/gateway/test_cut_links.py`. It needs root.

**What remains.** In a cluster of one partition a gateway with a replica stays ready, as before, since it can serve stale reads.
