# Bug 564: a cut-off gateway rejected a type that was just added

**Found by** a model that wrote none of the code, from a limit in [the form of counts](form-of-counts.md). Senders drop rejected events, so those were never counted.

**Cause.** A gateway judged types by its last settings, however old those were.

**Fix.** While it can't use the metadata store, it refuses the events of unknown types, and saves the others. Senders then try another gateway.
If a request has so many invalid events that they are written down already, all its events are called unconfirmed.

Refusing throughout an outage of etcd would let one event of a bad type stall a sender that repeats whole bodies. No type can be added then,
so a gateway rejects again once [the coordinator has said for 10 s that it has no store either](bug-540-coordinator-without-etcd.md).
My first version had no such wait. A model that tested it cut off the coordinator itself, which rejected a new type for 2 s until it was replaced.

**Rejected, on paper.** Reading the settings from the store before each such rejection. It is exact, but any sender could then put load on etcd.

**Cost.** For the first 15 s or more of an outage of etcd, events of a bad type get 429 and not 422.

**What remains.** A gateway takes some seconds to notice a cut link, and one that wakes from a pause, or whose link has just healed, may answer before its watch has caught up.
`--add-type` fails in both cases and names the gateway, as before.

**Tests.** `tests/gateway/test_unknown_types.py` and `tests/control/test_without_the_store.py`.
