# Bug 1762: stand-ins stopped all balancing

**Found** by reading, and shown in a test of placement.

**Cause.** A cluster of under 16 logs makes one move at a time, and a log with a stand-in counted as that move. It used to go back 2 s after a slow spell. Now it may stay for a minute,
and 24 shared machines had four handovers a minute. So leaders would never have been evened out there after a restart or a drain.

**Fix.** A stand-in holds balancing up only while the planned leader counts as slow.
