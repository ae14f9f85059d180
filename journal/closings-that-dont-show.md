# Closings that don't show

**Problem.** At each closing, freshness jumped and a log's sync took up to 0.8 s. [Nobody knew which bytes those were](lost-time.md#where-the-bad-seconds-go).

They are the runs of ids, at 16 bytes for each event of the last minute on three replicas, and the discards of deleted log files. `python -m benchmarks.disks` shows them by the second.
