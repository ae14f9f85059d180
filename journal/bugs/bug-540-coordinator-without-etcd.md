# Bug 540: a coordinator without etcd kept its role

**Found by** a model that wrote none of the code. A dead node was not replaced after 60 s, with `gone_after` at 10 s.

**Cause.** Nodes challenged only a coordinator that did not answer. This one answered, and could write no plan.

**Fix.** After 5 s without the store, its answers say so. A node that has the store then challenges it as usual.
Nodes without the store ask the deputies who coordinates. Otherwise the old coordinator would never hear of its successor: it would take all others for dead, and they it.

**Rejected, on paper.** Refusing check-ins. While etcd is down for everyone, status would lose its coordinator, and every node would wait on a hopeless challenge.

**Cost.** One field that earlier releases ignore, and one question that they refuse. A coordinator without the store makes four small calls a second.

**Test.** `test_a_coordinator_without_the_store_is_replaced_and_reports_to_its_successor` in `tests/control/test_without_the_store.py`.
