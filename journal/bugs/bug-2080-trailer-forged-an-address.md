# Bug 2080: a visitor chose its own address with an HTTP trailer

**Fixed.** Found by a model that wrote none of the code, through real HAProxy.

**How it showed.** A blocked address sent `X-Forwarded-For` after the body of a chunked POST. The proxy added the real address to the head, and passed the trailer on. The clicks were valid, under any address that the visitor liked.

**Cause.** llhttp reports a trailer as a header. The collector joined both, so the forged address came last and was believed.

**Fix.** The collector drops trailers, as RFC 9110, 6.5.1 allows. The gateway's parser had it right: it accepts a head before the body, and clears what follows.

**Cost.** None.

**Test.** `test_a_trailer_is_no_header` in `tests/collect/test_server.py`.
