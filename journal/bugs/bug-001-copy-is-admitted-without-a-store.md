# Bug 1, the rest: a copy's node is admitted while etcd is down

- **Found by** a model that wrote none of the code. The first fix had listed it as remaining.
- **How it showed.** A copied node started at its original's address, with a copied etcd, and opened a term with an original node. Two terms got one number, nodes crashed 30 times in 30 s, and 300 saved events were unreadable.
- **Cause.** With no answer from the store, an unknown run was admitted at the address known for its name. A leader then ended its node when a follower's log ended within one of its entries.
- **Fix.** An unknown run is admitted only if a node that is already admitted has seen it in the store. A leader ignores a run whose position fits no entry. Twin terms ignore each other: see [bug 2201](bug-2201-twin-terms.md).
- **Wrong guess.** The first fix feared to shut out a node that restarts just before an outage. But a run that no node has seen is no voter, since only a leader that has admitted it can promote it.
- **Cost.** Such a node's gateway waits for the store's return. Nodes of 0.7.0 can't vouch for a run.
- **Test.** `test_a_copy_at_the_original_address_is_refused_while_the_store_is_down` in `tests/net/test_membership.py`. The test beside it demanded admission by address, and now demands it on another node's word. The last test of `tests/log/test_twin_terms.py` has the crash.
- **What remains.** Nothing known.
