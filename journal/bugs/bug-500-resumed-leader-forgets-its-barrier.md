# Bug 500: a resumed leader forgot its barrier

**Found by** a model that wrote none of the code. A resize lost 24 of 40 acknowledged events, and status stayed healthy.

**Cause.** A leader that stalls stops serving, and forgets the records that it has under way. It served again in the same term before
those were applied. So a stripe took events behind its last barrier, and was deleted with them.

**Fix.** It serves again only once all that it wrote is applied. That covers changes of settings too. As a second check, a stripe
acknowledges no events that it applies after it has stopped, and raises an alarm.

**Cost.** After a stall, serving waits for the entries under way. That was not timed.

**Tests.** Both cases of `tests/simulator/test_resuming.py` fail without the fix. The finder's script held in its one run afterwards.
