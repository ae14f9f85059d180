# Bug 2093: the lists of expired agencies' tokens kept a node from starting

**Found by** a model that wrote none of the code. It issued 120 short-lived tokens of 1,000 advertisers each. With etcd 3.4.16, a restarted node never came back.

**Cause.** Nothing deleted a list, and a node read all shared keys in one request. Before 3.4.17, etcd's JSON gateway passes no reply of over 4 MiB.

**Fix.** Every read of a prefix comes in pages of about 1 MiB, all at the first page's revision. A reply that is too large is asked for again with fewer keys.
A watch that is far behind had the same limit, so it now asks for fragments, and joins them before it moves on.

From level 8, the first partition's leader deletes a list once its token has expired, is revoked, or its secret is retired. Expiry goes by log time, so that a wrong clock
deletes nothing. A token's record is now written before its list, so that a failure between the two leaves no list whose end is unknown. Nodes hold each list once, not twice.

**Cost.** A prefix of over 256 keys takes two requests or more. `GET /v1/tokens` shows no advertisers for a token that has ended.

**What remains.** A token that a restore brought has no record in the new cluster, so its list stays until it is revoked by its id. So does a list that an earlier release stored
without a record. A running node keeps the name of each deleted key until it restarts.

**Tests.** `tests/meta/test_paging.py`, which also passed on etcd 3.4.16, and the last test of `tests/network/test_tokens.py`.
