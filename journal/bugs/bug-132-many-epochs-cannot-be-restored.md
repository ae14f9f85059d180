# A cluster with many epochs took backups that could never be restored

**Found by** a model that tested the operator's tools, with 1,500 orders of 12 KB.

**Cause.** All orders went to the new cluster in one request, whose limit is 16 MiB. They were then written one at a time,
each waiting for the node's mirror to be saved.

**Fix.** They go in parts of about 1 MiB, of which only the last opens the cluster, and each part in commits of up to 127
keys. An order that is there already is left alone, so any part can be repeated.

**Test.** `test_more_orders_than_fit_in_one_request_are_restored` in `tests/backup/test_long_histories.py`.
