# Bug 561: a restarted replica without a checkpoint reported position 0

**Found by** a model that wrote none of the code, by reading, after `test_a_repeated_order_awaits_only_the_replicas_that_run` had failed on a busy machine.

It is [bug 456](bug-456-an-order-overlooks-a-young-log.md), which has the cause and the fix. Nothing more was changed.

**Test.** `tests/node/test_awaited_replicas.py`. Its case without a checkpoint fails if `node/report.py` reports only the applied position.
