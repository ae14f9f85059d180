# Bug 2202: a restored etcd gave one epoch two sets of rules

**Fixed from level 8, while some leader that knows the order answers.** Found by a model that wrote none of the code.

**How it showed.** Two of three nodes were cut from etcd, and epoch 2 was ordered through the third. That one lost etcd too, and etcd was restored from a snapshot.
Another order became epoch 2 again. It read `active`, but exact counts followed the first one's rules. Status, `cluster wait` and the audit all passed.

**Cause.** An order was numbered by the store alone. The node that knew better could not reach the store, and when it did, the second order had the higher revision, so it passed for a later version of the first.

**Fix.** Before an order is stored, each leader is asked whether its node has seen that number, in its mirror or in a log. If one has and the store lacks it, the order is refused, and the error names `--recover-metadata`.
Changes of settings already asked the leaders.

| Other option | Why not |
|---|---|
| Let the mirror notice other rules under one number | The second order would have been confirmed by then, and a recovery would have to drop one of two confirmed orders. |
| Compare etcd's `create_revision` and `version` | A fork can have any of those, so it is a guess. |
| Require every leader's answer | An order that lifts a hanging rule may be what lets a partition have a leader again. |

**Cost.** One more call to each leader for an order, beside the one that asks for its open minutes.

**What remains.** If every leader that knows the order is out of reach at that moment too, the number is still given twice. If only logs have the order, because that node's disk is lost as well, a recovery can't bring it back, and new orders are refused until a restore.

**Tests.** `tests/meta/test_lost_orders.py`.
