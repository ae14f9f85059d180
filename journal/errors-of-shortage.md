# Errors of shortage

**The problem.** In the history check's seed 10080 a read got a 500 while memory was short. Workers took only `OSError` and
`MemoryError` for passing trouble.

Calls under a tight `RLIMIT_AS` showed what else a shortage looks like:

| Call | Result without room for a thread's stack |
|---|---|
| `Thread.start` | `RuntimeError` |
| Arrow's Parquet reader, with threads | `ArrowException`, the base class, with "Unknown error" |
| Arrow's `group_by`, with threads | **It never returns.** With `use_threads=False` it succeeds. |

`shortage.py` therefore has to match messages. Taking every `ArrowException` for a shortage would have been simpler, but would
report bugs as 503, which clients retry for ever. A test provokes the real errors, so a changed message is noticed.

**The same mistake could give wrong counts.** An event on which a custom rule raises passes that rule. Only `MemoryError` was
excepted, so a rule that was refused a thread or a descriptor let events pass on one replica. No run showed this; it was found
by reading each `except Exception`.
