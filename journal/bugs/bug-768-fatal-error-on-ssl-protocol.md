# Bug 768: nodes logged `Fatal error on SSL protocol`

Found by a model that wrote none of the code, mostly in overload. No answer was wrong. A later run kept the traceback: uvloop's `_do_read` wrote to a closed transport.

**Cause.** If `create_connection` is cancelled just after it has sent its first TLS record, uvloop 0.24.0 closes the socket without telling its TLS layer.
If the server has answered within that one iteration, the handshake completes and writes on. The protocol then never hears `connection_lost`.
The likely caller is a request to etcd that timed out on a slow loop. The log doesn't say.

**Fix.** Nodes and serving processes run on a loop (`net/loop.py`) that passes such a cancellation on three iterations later. The caller doesn't wait for that.

**Other options.** Filtering the line could hide a real bug, since uvloop logs the same words for errors in `data_received`. A change in `net/dial.py` would miss aiohttp.

**Wrong guesses.** Writing on while the peer resets. And 2,133 connections that wrote, closed, aborted and cancelled their dials at random did not show it.

**Cost.** One more task for each outgoing connection.

**Test.** `tests/net/test_loop.py` cancels in each of eight iterations. On plain uvloop, the second gives that very line.
