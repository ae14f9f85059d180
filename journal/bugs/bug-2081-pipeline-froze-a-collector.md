# Bug 2081: one connection without a ticket froze a collector's worker

**Fixed.** Found by a model that wrote none of the code.

**How it showed.** A connection pipelined requests for `/metrics`, and read the answers. Visitors got no redirect for as long as it went on.

**Cause.** The limit of 64 applied to requests that *wait*. These were answered as they were parsed, so the worker stayed with the connection until its read was used up.

**Fix.** Only the first request of a read is handled at once. Those behind it take turns, one for each connection, and all of them together get 2 ms of each turn of the loop.
A limit for each connection would not have done: thirty connections would take thirty times as long.

**Cost.** Pipelined requests pass through a queue. Browsers and proxies don't pipeline. It was not timed.

**Test.** `test_a_visitor_is_served_between_pipelined_requests` in `tests/collect/test_server.py`, with one and with thirty strangers.
