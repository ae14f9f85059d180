# Bug 539: a node without etcd never found new stripes

**Found by** a model that wrote none of the code. A gateway refused all 75 requests in the 40 s after a resize. A home's leader stopped its whole partition.

**Cause.** A node that doubts a route asks that route's replicas. With no route at all, it asked nobody.

**Fix.** It asks the replicas of the stripe's home. That costs up to twelve small calls a second for each unknown stripe.

**The second fix.** If all three of those lost etcd just after publishing the plan, none of them knew. The stripes still reported that they were warm, so the home opened logs that it could not find.
That report now carries the stripe's route. So a home knows every stripe that it opens, and gateways learn it there. It costs one small field, which stripes on 0.5.0 don't send.

**Rejected, on paper.** Asking the coordinator too. A home could then still open a stripe that it has yet to find.

**Test.** `test_a_node_finds_a_new_stripe_through_the_replicas_of_its_home` in `tests/control/test_without_the_store.py`.
The first test of `tests/simulator/fleet/test_planned_stripes.py` fails without the second fix.
