# Levels: running beside the previous release

## The problem

Up to 0.4.0 an upgrade stopped every node, and only a backup led back. Reading the code showed three obstacles to rolling:

- A message's topic was a hash of its class's module path, so moving a class changed the protocol.
- msgspec drops unknown fields. A new field in a record would have taken effect on new replicas and not on old ones.
- Nothing said which release a stopped node had last run.

The other side is the real 0.4.0, which can't be patched. So each choice below was made by reading what *it* does with what we write.

## Where a node's release is kept

| Option | Outcome |
|---|---|
| New fields in its `Member` record | Rejected. 0.4.0 decodes and rewrites that record for `drain` and `undrain`, and when its coordinator copies it. Drain, upgrade, undrain is a usual order, and would have left the node looking old. |
| Only in its reports | Rejected. A new coordinator knows nothing of a stopped node. |
| A key of its own | Rejected. 0.4.0 would not reset it when it starts again, so it would have to name the run, and finishing would compare twice the keys. |
| **Inside `Member.run`** | Chosen. 0.4.0 treats that as opaque text, keeps it when it rewrites the record, and replaces it when it starts. |

One hole remains in that. While etcd takes no writes, 0.4.0 starts under the stored run, which may be a new release's. So finishing also
checks the live reports, and the handshake has its own `level` field, which 0.4.0 never sends.

## How 0.4.0 is shut out

| Option | Outcome |
|---|---|
| A new version prefix on the cluster's record | This was the first plan, and it is harmful. 0.4.0 calls such a record damaged. With `--recover-metadata` and an empty folder it then marks the store as outdated, which stops takeovers in the running cluster. |
| **The stored id gains " (which needs Kestrel 0.5.0 or newer)"** | Chosen. 0.4.0 takes it for another cluster, writes nothing, and prints the id, and so the reason. Folders have used the same device since 0.4.0. |

**A wrong guess:** that one compare-and-swap on the members' revisions excludes every rollback. It doesn't. 0.4.0 reads the cluster's record first,
and registers afterwards with a condition on its own key only. Finishing can fall between the two. That node then runs, but every peer refuses it.
If it still got a `Level` record or a checkpoint of format 5, it would stop instead of diverging. As coordinator it would hear nobody, so a challenge
would stand. Since that second defence has to exist anyway, etcd's limit of 128 comparisons in a transaction needs no protocol of its own: stopped members
are compared first.

The design had the folder's `identity` rewritten in place, to keep its time of birth. That became needless when a folder's place moved to files of its own.

## Where a new log's level comes from

All replicas must agree on it before the first record. If every log began at 4 and its first leader logged `Level`, a new cluster would answer 409 for
a moment, and would look like an upgraded one to importers. So the cluster's record has a fixed `first_level`. A timeline's level is also its checkpoint's format,
which was already 4. That is why levels begin at 4.

## How a new field is kept from leaking

Hand-written checks in each proposer would be forgotten. Instead a field is marked `levels.NEW`, and:

- `Partition.propose` refuses a record that uses one below level 5. The walk over the record runs only during an upgrade.
- `tests/upgrade/test_shapes.py` finds every message, reply, record and stored struct in the source of both releases, and compares them. A pinned file
  of shapes was the alternative, but a file can be regenerated by whoever breaks it.
- The simulator fails if anything marked is sent or logged before finishing, and the real 0.4.0 applies its logs and must reach an equal timeline.

None of that sees a new *value* of an old field, or new bytes inside a payload. Only the history check beside real 0.4.0 nodes does.

**What failed.** Refusing unknown fields broke `kestrel cluster set`. The stored settings are a `Change` plus a history, and one reader relied on
the history being dropped. No field of a record has ever been removed since 0.1.0, so old logs were not affected.

## Crashes while finishing

Killing on outside signs, such as a file changing, can't hit steps that are milliseconds apart. So `checks/history/tripwires.py` freezes the first node
that reaches each step. Its first version had a step "after storing the level" in the gateway, and waited for it in vain: the other nodes' watches fire before the
gateway's own answer arrives, so they reached the next step first. It is the same state, and is now one step.

`kill-all` ends every node and etcd, but the page cache survives it. Only the simulator loses unsynced writes during an upgrade.
