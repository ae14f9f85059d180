# Bug 2245: connections that read nothing took unbounded memory of a collector

**Fixed.** Found by a model that wrote none of the code.

**How it showed.** 1,500 connections without a ticket pipelined requests and read no answer. One worker grew by 142 to 186 MiB, and it takes 16,000 connections.

**Cause.** Each kept a whole read of up to 256 KiB, and its answers, for 75 s. There was a limit for each connection, and none for all.

**Fix.** Unparsed requests and unread answers share 32 MiB. Beyond that, the connection that has had some for longest ends. A visitor's connection has none.

It missed [unfinished heads](bug-2261-long-heads-at-a-collector.md), and [the buffers of the event loop's TLS](bug-2263-handshakes-at-a-collector.md).

**Test.** `test_connections_that_read_no_answers_share_one_budget` in `tests/collect/test_server.py`.
