# With a login, nodes never used a restored etcd again

**Found by** a model that read the code against etcd's protocol.

**How it showed.** After `etcdctl snapshot restore`, with nothing lost, nobody took over from a dead node.

**Cause.** etcd's default token ends in the Raft index at which it was made, and a member holds a request until it has
reached that index. A restore begins the log anew, so the old token met silence. The client dropped a token only on an error's text.

**Fix.** A request that has failed at every member, at least once by silence, drops the token (`meta/etcd.py`).

Dropping it at each time-out was rejected: a login costs etcd a bcrypt hash, and one slow member would make every node log
in. The count of failures in a row is no signal either, since any answer resets it, and the coordinator also asks for the list of members.

**Cost.** One login for each node after an outage of all members.

**Test.** `tests/meta/test_restored_etcd.py`, against a stand-in that holds requests in that way. The tester's script showed it on a real etcd.
