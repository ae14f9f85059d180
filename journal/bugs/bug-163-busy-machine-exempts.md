# On a busy machine a sound rule was taken to hang

**Found by** a model that tested the core. A rule that joins with Arrow's threads takes 25 ms. With twelve other programs on its
core for a few seconds it was found to hang, and 1,004 of 1,006 bot clicks were billed. Orders for it got a false 422 too.

**Cause.** A call is charged for the time in which it computes or sleeps. Only the main thread's state was read, and that sleeps
while it waits for a thread that waits for a core. Repeating the call, as [for a kill](bug-042-killed-sandbox.md), doesn't help while the load lasts.

**Fix.** An interval counts as sleep only if the process used no CPU in it, and all its threads sleep.

**Cost.** A look at each thread every 20 ms, in calls that take that long without computing.

**Test.** `test_waiting_for_a_thread_that_waits_for_a_core_is_no_hang` in `tests/counting/test_sandbox.py`.
