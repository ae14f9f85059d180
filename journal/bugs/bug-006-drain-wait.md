# `cluster drain --wait` said "Drained" too early

**Found by** a model that tested operations, with 33 nodes and one crash of the coordinator.

**Cause.** The command waited for no listed node to be undrained. Without a coordinator, a gateway of a cluster of over 32
nodes lists only replicas, so the history nodes vanished from the list.

**Fix.** Each named node must be listed as drained, by a coordinator. One that is missing there was removed, which is an error.

The same mistake, taking silence for a yes, was found by reading in these places:

- `--machine` chose nodes from the partial list, and so could drain some of a machine's nodes and call it done.
- `retire-secret` took unlisted and unheard nodes for having dropped the secret.
- `answered_by == coordinator` also holds for a gateway that is named coordinator and has not loaded its roster. `wait` and `targets` relied on that.
- A leader answered for its files without confirming that it still leads.
- A leader that had not yet heard of the drain, or had a copy under way, could move files onto an empty node just after
  that was called drained. It now counts such a node as a holder (`may_place_on`).

**Cost.** `--machine` fails while there is no coordinator. "Drained" can come up to 3 s later.

**Tests.** `tests/cli/test_drain_wait.py`, and `test_a_node_is_not_done_with_until_the_leader_knows_that_it_drains` in `tests/storage/test_files.py`.
