# Both rows misled after a block overtook a replay

**Found by** a model that tested the web pages in Chromium. The block's row claimed to lift the replay's rules. The replay's row
read as if they were in force, and its preview listed catches in current traffic.

**Cause.** The page took the activated epoch with the next lower number for the base. A replay that was activated for history
alone has such a number, but was never in force.

**Fix.** Such a replay is nobody's base. Its row names the epoch at which it stops, and its preview lists only replayed events.
Always using `based_on` was the other option, but orders from before 0.3.0 lack it.

**Test.** `tests/dashboard/test_epoch_rows.py`. The fix costs nothing.
