# Nodes took another cluster's routes for their own

**Found by** a model that tested operations, by following the runbook's restore and then booting one old machine.

**How it showed.** Every partition of the restored cluster went down, and the advised repairs lost 200 of 2,400 saved
events. A running copy of a cluster's folders did the same to its original, and a restore done machine by machine never got a leader.

**Cause.** The handshake proved the secret and two names. A restored cluster and a copy keep both. Replicas take any route
with a higher `change` from a peer, as they must while etcd is down, and cut their logs to it. A stranger's gateway could
also save its events in the cluster.

**Fix.** The handshake carries the cluster's id, the node's address and its *run*, a random value that it writes into its
own metadata store at each start (`cluster/membership.py`). Both sides check, before any message. The refusal is a frame
with the reason, which reaches the log, the callers' errors and status. Serving processes ask their node.

## Options that were weighed

| Option | Why not |
|---|---|
| The cluster's id alone | A copy has the same one. |
| Check each learned route against the store | Replicas must learn routes while it is down, and gateways' events would still pass. |
| Compare addresses | A copy's node may stand at the address of a stopped node of the original. |
| One token for the cluster, changed when a node moves | The original looks exactly like a node that has missed the change, and a node that is added to the copy moves nothing. |
| Check on the accepting side only | A copy of a running cluster's store holds the original's runs, so it accepts the original's nodes. |
| Refuse every unknown run while the store is down | A node that restarted just before the outage would be shut out. |

So with no answer from the store, an unknown run is admitted at the address that is known for its name, unless the store
has denied it before. **What remains:** a copy's node at the very address of an original's node, first seen while the original
has no store, and whose own store holds the other side's current run.

## Cost

One write to the store at each start (a full store is tolerated if the node is unchanged). One question to the coordinator
for each pair of nodes where the peer is not watched, which happens only above 32 nodes. With etcd down and no coordinator,
such a peer is refused if it was never seen before. A node that was removed while paused must be restarted.

## Tests

`tests/net/test_membership.py` has the cases of the handshake. `tests/node/test_strangers.py` starts one stranger beside a
real cluster. It doesn't wait for routes to collide, which is a matter of chance: without the fix, the stranger's gateway
saves events in the cluster. The simulator needs no strangers, since none reaches the protocol.
