# Bug 539: a node without etcd never found new stripes

**Found by** a model that wrote none of the code. A gateway refused all 75 requests in the 40 s after a resize. A home's leader stopped its whole partition.

**Cause.** A node that doubts a route asks that route's replicas. With no route at all, it asked nobody.

**Fix.** It asks the replicas of the stripe's home. That costs up to twelve small calls a second for each unknown stripe.

**What remains.** If all three of those are cut off from etcd too, while the new stripes' nodes are not, nobody whom it asks knows.

**Test.** `test_a_node_finds_a_new_stripe_through_the_replicas_of_its_home` in `tests/control/test_without_the_store.py`.
