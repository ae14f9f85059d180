# Bug 2016: a gateway that outlives a loss raises no alarm

- **Found by** a model that wrote none of the code.
- **How it showed.** After a second takeover or a resize, the gateway counted 200 of 300 saved events, and status was healthy.
- **Cause.** It compared its positions with the route, which names only the latest skip, and goes when a stripe ends.
- **Fix.** That test is deleted. The gateway keeps claims as a sender does, and asks the partition whenever a route or a history changes. A loss holds invoices until `kestrel cluster confirm`; a restart used to end the alarm.
- **Cost.** Each gateway asks each partition about twice for each takeover, and never while nothing changes.
- **Test.** `tests/node/test_gateway_as_witness.py`, whose real case now has a second power cut. Its test of the deleted comparison is replaced by one of the questions. `tests/timeline/test_marks.py` has the cases of a harmless skip and of an order.
- **What remains.** A gateway keeps its claims on disk only around an outage of the store, as before.
