# Bug 564: a cut-off gateway rejected a type that was just added

**Found by** a model that wrote none of the code, from a limit in [the form of counts](../form-of-counts.md). Senders drop rejected events, so those were never counted.

**Cause.** A gateway judged types by its last settings, however old those were.

**Fix.** An event is rejected for its type only if a read of the metadata store, begun after the request arrived, finds the types by which it was decoded (`ingest/types.py`).
Otherwise it is refused, and its sender keeps it. The request's other events are saved meanwhile.
If it has so many invalid events that they are written down already, all its events are called unconfirmed.

A gateway without the store asks the nodes whose addresses it always knows. One that has just read the store settles the matter.
If none has, two replicas of one partition must be among those that answer, and the longest list holds.
Adding a type takes every partition's confirmed leader, so the other side of a cut can't add one without those two. A gateway that lacks them can save nothing anyway.
A node also remembers the types that `--add-type` told it to wait for.
`/v1/types` goes by the same evidence, and answers 503 without it, so an import waits. A name that no type can have is rejected at once.

**What failed.** The first fix refused only once the gateway had noticed that it lacked the store. That left the seconds before, and those after a pause.
It had turned the read down because any sender could then put load on etcd. Requests share a read, and a gateway makes at most 20 a second.

The second fix refused throughout an outage of etcd. A model that tested it saw an import with 1% of bad types stop at 139,798 of 198,000 good rows.

The third went by the gateway's own types once the coordinator had no store either. Another model showed that a coordinator that is cut off from everything believes itself.
If it died while etcd was down, no other was elected, and the import stalled as before. An import also went by the old list of a gateway without etcd. That mechanism is deleted.

**Rejected, on paper.** A majority of the deputies: the other side of a cut can add a type without them.
Leaving the verdict on each row to the gateway: an import must know the types before it claims rows and fits their sums.

**Result.** On three real nodes:

| Fault | Third fix | Now |
|---|---|---|
| The coordinator loses etcd and its peers, and a type is added | 422 after 16 s, and an import calls the type unknown | 429, and the import waits |
| etcd is frozen, the coordinator is killed, and 1% of the rows have an unknown type | 139,812 of 198,000 good rows after 25 s | All 198,000 |

**Cost.** A request with an unknown type waits for the read, and for its turn: up to 50 ms, or 20 ms for each node while the store is down.
While the store is down and a node is silent, such a request and `/v1/types` take a second more.
Earlier releases don't know the question. So if etcd fails before two replicas of any partition are upgraded, an upgraded gateway refuses unknown types, and imports through it wait.

**What it can't know.** The cut may fall between an order's check of the leaders and its write, with no node on this side told.
Then this side rejects the type. That `--add-type` fails, and names those gateways.

**Test.** `tests/gateway/test_unknown_types.py`.
