# Under TLS, a flood of new connections stops saving

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "overload".
- **How it shows:** Under TLS, a flood of new connections, which needs no token, gets no 429, can stop saving for
  seconds, and can cause takeovers.
- **Suspected cause:** every connection costs a handshake before it can be ranked or refused (`http/relay.py`).
- **Test:** `tests/known_bugs/test_112_tls_connection_flood.py`, expected to fail. Three nodes share one core, and a
  light sender must be served within 3 s. It depends on the machine, so it is not strict.
