# A restart suspended a rule that only raised

**Found by** a model that tested the fix of bug 263, which caused it. A rule took 80 ms for a call, and raised on 16 of 996 open events. After a restart it was suspended, and 100 bot clicks became valid.

**Cause.** The trial of logged events gave 1,024 of them 10 s. Narrowing the errors down to their rows took about 200 calls within that time, and the overrun was read as a hang.

**Fix.** After an overrun, a custom rule gets those events again in pieces of 16, whose search fits the time at the longest allowed call. It is given up if a piece fails,
if a piece without errors takes over 1 s, or if no piece has an error. The last two keep a rule that has merely become slow from stalling its partition.

**Not chosen.** A deadline for each call would waste no time on the overrun, but the sandbox's child would have to report its progress. Not built.

**Cost.** By the limits, a real hang among more than 16 events is found after 40 s instead of 20 s.

**What remains.** Such a restart is still slow: each overrun wastes 20 s, and the trial and the counting both repeat the search.

**Tests.** `tests/counting/test_retrials.py`.
