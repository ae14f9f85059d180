# Bug 557: under TLS, `?wait=150ms` took 0.5 s after an early 429

**Found by** a model that wrote none of the code.

**Cause.** A connection whose long body had been refused was not read for half a second, to limit what decrypting such bodies costs.

**Fix.** The fix of bug 380 removed that rest. Such a refusal now ends the connection, so no request can follow it there.

**Cost.** The sender needs a new handshake, which waits behind those of others.

**Tests.** `test_under_tls_a_refusal_ends_the_connection_and_nothing_more_is_decrypted` in `tests/gateway/test_bulk.py`.
The finder's script has no verdict, because it looks for a refusal that keeps the connection.
