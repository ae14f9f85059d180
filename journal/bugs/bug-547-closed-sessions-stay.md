# Bug 547: closed TLS readers left their sessions behind

**Found by** a model that wrote none of the code. Each closed reader left 42 KiB.

**Cause.** A relay's two ends referred to each other, and the callback that resumes a connection held the session.

**Fix.** The client's end drops both references when it closes.

**Wrong guess.** The finder's script held in its one run before the fix, since it depends on when the collector runs. The cycle was still there.

**Cost.** None.

**Tests.** Both cases of `test_a_readers_relay` in `tests/gateway/test_freed_memory.py` fail without the fix.
