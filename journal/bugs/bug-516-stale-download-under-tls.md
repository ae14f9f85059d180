# Bug 516: under TLS, a paused node sent an old HTTP/1.0 answer as fresh

**Found by** a model that wrote none of the code.

**Cause.** A download for HTTP/1.0 is stamped before it is spooled, and the spooled copy had no deadline for the relay.

**Fix.** Its head and first chunk carry the stamp's deadline.

**Wrong guess.** The finder's script held once before the fix, which suggested that it was gone. The script needs the pause to begin within a few milliseconds.

**Cost.** None.

**Tests.** `test_a_spooled_answer_keeps_its_deadline` in `tests/gateway/test_tls_as_plain.py` always fails without the fix. The script held three times in three.
