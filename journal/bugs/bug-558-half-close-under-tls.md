# Bug 558: under TLS, a half-closed connection got no answer

**Found by** a model that wrote none of the code. Its events counted, but the sender never learned that.

**Cause.** Under TLS the end of the input was taken for the client's leaving. TLS 1.3 closes each direction by itself (RFC 8446, 6.1).

**Fix.** That special case is gone, and the relay passes the end of the input on to the serving process.

**Cost.** A long read whose client has left now ends when it is probed, after 2 s, as without TLS.

**Tests.** Five of the six cases of `test_a_client_that_has_finished_sending_gets_its_answers`, in `tests/gateway/test_tls_as_plain.py`, fail without the fix. The finder's script held three times in three.
