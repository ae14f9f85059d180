# Bug 1900: a replay stays at 100% on an overloaded spread cluster

**Open,** and not traced. It has no test, since nothing smaller than 24 machines has shown it.

**Seen** in at least two runs past capacity, at 3 and 4 million events/s with half in one advertiser. The epoch was `replaying` with all its events done, until the benchmark gave up after 30 s or more.
The cluster was then stopped, so I don't know when it would have finished.

In the run at 4 million, some partitions had switched and others had not, and each answer named its rules. The check lists the first thousand of the groups that it could therefore not compare. All of those had the right total.

**A guess.** The largest partition's home had changed its leader five times, and was behind in gathering its stripes. Each change interrupts the recount that a switch needs.
