# Bug 2263: TLS handshakes got no share of a collector's loop

**Fixed.** Found by a model that wrote none of the code. It is [bug 2082](bug-2082-handshakes-at-a-peer-port.md) at the third port, which I had left out.

**How it showed.** 1,500 hellos from one address took 5.9 s of CPU in one turn, and a visitor waited for all of it.

**Cause.** The collector used the event loop's own TLS.

**Fix.** It uses the gateway's `Handshakes` and sessions. Light addresses go first, and a turn makes handshakes for only a slice of time. That also puts its buffers under the budget of bug 2245.

**Cost.** Handshakes may take nine tenths of a worker's time, where a gateway gives them half: most visitors come for one hit. Its rate under TLS was not timed again.

**Test.** `test_a_visitor_passes_a_crowd_of_handshakes` in `tests/collect/test_server.py`.
