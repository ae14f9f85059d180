# Bug 1560: on a spread partition, a cut of retention waited for the next closing

**Found by** CI, in which `test_nothing_expired_returns` once waited 60 s for the floor to rise.

**Cause.** The floor rises only once the archive reaches both the change and the barrier that tells the stripes of it. A step was started for the change, and could end before that barrier.
An idle partition's next step is the next closing. Six runs that began in seconds 6 to 57 of a minute all ended in second 2 or 3.

**Fix.** While a cut is not yet carried out, a step is also due for its barrier. The same six runs then took at most 1 s.

**A wrong guess.** The test moves the clocks by 20 days, so I first blamed the new rule that a client must confirm a long gap. Five runs at once all passed, since they shared their second of the minute.
