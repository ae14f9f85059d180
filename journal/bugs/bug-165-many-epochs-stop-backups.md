# With many epochs, every backup timed out

**Found by** a model that tested the operator's tools, with 1,800 orders and etcd 20 ms away.

**Cause.** The outline read each order with a request of its own, within one HTTP request that has 30 s.

**Fix.** One read of the prefix. It is not paged, but the same handler already reads all shared keys at once.

**Test.** `test_all_orders_are_read_in_one_request` in `tests/backup/test_long_histories.py`.
