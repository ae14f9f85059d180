# Bug 559: under TLS, connections beyond the descriptors were reset

**Found by** a model that wrote none of the code.

**Cause.** They were closed before their handshake, so no 429 could be sent.

**Fix.** Handshakes may borrow a quarter of the reserved descriptors, and their clients then get the 429.

**What remains.** More than that at once are still closed. A 429 needs a handshake, which holds a descriptor for as long as the client likes, and the node needs the rest for its files.

**Tests.** `test_a_client_beyond_the_descriptors_gets_429` in `tests/gateway/test_tls_as_plain.py` fails without the fix. The finder's script held three times in three.
