# A client without P-256 failed to connect where 0.6.0 had let it in

- **Status:** fixed before any release had it. The fix also ends a limit of 0.6.0, where such a client failed in a queue of handshakes or an overload.
- **Found by** a model that wrote none of the code, by reading. A test already expected that failure.
- **How it showed:** six or more clients a second connect to an idle gateway, and some prefer P-384. One that offers only P-384, or only X25519, then fails its handshake. That happened again at each gateway, and after each restart.
  A program that doesn't retry, such as a billing job, would have failed.
- **Cause:** the gateway chose the context that takes only P-256 before it had seen the client's hello.
- **Fix:** if that context has no answer to the first bytes, the usual one gets the same bytes. Nothing was sent yet, so the client sees one handshake. The flag that stopped asking after a failure is gone.
- **Test:** `test_a_client_without_p256_connects_while_others_are_asked`, in `tests/gateway/test_key_exchange.py`, for TLS 1.2 and 1.3. It replaces the test that allowed one failure.

| Option | |
|---|---|
| Ask only in a queue, as 0.6.0 does | Senders that move pay 2.7 ms again, and the client still fails in a queue. |
| Read the hello's list of groups | A parser of our own, for input that needs no token. |
| Give the hello to the usual context (chosen) | A hello that comes in two reads is not asked. A flood can get dear handshakes by offering only P-384, but their share of the time is bounded as before. |

A client that offers P-256 but can't answer a `HelloRetryRequest` would still fail. RFC 8446 requires that of every client.
