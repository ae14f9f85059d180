# Bug 2092: a certificate that peers refuse passed status and `cluster wait`

**Fixed.** Found by a model that wrote none of the code.

**How it showed.** One machine's certificate expired. Status was clean and `cluster wait` passed. After the next machine was lost, exact counting stopped.

**Cause.** Open connections outlive a certificate. A node judged its own only when the files changed, and the wait tried the links that were already open.

**Fix.** A node raises its `tls:` alarm once its certificate has expired. For the wait, each replica makes a new handshake with each other one.
That also finds a certificate from an authority that only its own machine trusts, which no node can see by itself. The handshake ends before the greeting, which would replace the connection in use.

**Cost.** One handshake for each ordered pair of replicas, at each poll of a wait that has got that far.

**What remains.** Status alone doesn't show a certificate of an unknown authority until some connection is made anew.

**Tests.** `test_a_certificate_that_expires_while_it_is_in_use_raises_an_alarm` in `tests/net/test_certificates.py`, and the last test of `tests/net/test_encryption.py`.
