# Bug 564: a cut-off gateway rejected a type that was just added

**Found by** a model that wrote none of the code, from a limit in [the form of counts](form-of-counts.md). Senders drop rejected events, so those were never counted.

**Cause.** A gateway judged types by its last settings, however old those were.

**Fix.** An event is rejected for its type only if a read of the metadata store, begun after the request arrived, finds the types by which it was decoded (`ingest/types.py`).
Otherwise it is refused, and its sender keeps it. The request's other events are saved meanwhile.
If it has so many invalid events that they are written down already, all its events are called unconfirmed.

**What failed.** The first fix refused only once the gateway had noticed that it lacked the store. That left the seconds before, and those after a pause.
It had turned the read down because any sender could then put load on etcd. Requests share a read, and a gateway makes at most 20 a second.

The second fix refused throughout an outage of etcd. A model that tested it saw an import with 1% of bad types stop at 139,798 of 198,000 good rows.
So, as in the first fix, a gateway goes by its own types once the coordinator has no store either. If it has missed one by then, `--add-type` has failed and named it.

**Result.** A real gateway's connections to etcd were cut while a type was added. Release 0.5.0 rejected that type in one run of three, and had reconnected in the others.
Now it was refused until the gateway had the store again, and saved in all three.

**Cost.** On a cut-off gateway, and in the first 15 s of an outage of etcd, events of a bad type get 429 and not 422. A sender that repeats whole bodies is held up by such an event until then.
At other times, the answer to such a request waits for the read, and up to 50 ms for its turn.

**Test.** `tests/gateway/test_unknown_types.py`.

A missing or illegal type is refused during those 15 s too, although it could never be added. The second finder's script still objects to that.

**What remains.** A third model showed that the coordinator's word is not enough. One that is cut off from etcd and from its peers believes itself, and rejects the new type after 16 s.
If it is dead while etcd is down, no other is elected, and the import stalls as before. Asking a majority of its deputies would cover both, and is not built.
An import also goes by the old list of a gateway that lacks etcd, and puts such rows among its rejects.
`tests/known_bugs/test_564_types_without_the_coordinator.py` is expected to fail.
