# Bug 514: under TLS, a write that was given up landed late

**Found by** a model that wrote none of the code. A price lay 5 s in a paused gateway, curl gave it up, and it then undid a later price.

**Cause.** A write is dated by the kernel's time of the connection's last input. The closing alert of TLS is input too, so the write looked new.
A pipelined request behind it did the same, also without TLS.

**Fix.** The kernel's time counts as exact only if nothing has come behind the request. Otherwise the write is dated from the start of the stall, as long bodies
already were. It is also never younger than the moment at which it was read.

**Not chosen.** Never trusting the kernel's time is simpler, but refuses every write in the second after a stall.

**Cost.** One `ioctl` for each write other than events. Not timed.

**Tests.** `test_later_input_does_not_make_a_write_younger` in `tests/gateway/test_tls_as_plain.py`; its three cases fail without the fix. The finder's script held three times in three.

**Beside it.** A model that tested the fix found that a write behind a waiting request still landed after its client had closed. Input is not read meanwhile, so the close was not seen.
The kernel is now asked too (`test_a_write_that_waits_behind_another_request_sees_its_client_leave`).
