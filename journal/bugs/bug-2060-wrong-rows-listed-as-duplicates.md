# Bug 2060: an import listed the wrong rows as not counted

- **Found by:** a model that wrote none of the code.
- **How it showed:** two reports in one file both numbered their rows from 1. Importing the listed rows again, as advised, turned 2,000 and 2,000 clicks into 3,767 and 233. A resumed import, two at once and `consume` listed too few rows or none.
- **Cause:** the loader took the order of replies for the log's, asked the log only about events from before its run, and compared rows only if it reached its end.
- **Fix:** once its rows are durable, the loader asks the log up to its present end which event came first. `--from-line` compares the lines that it skips, and the advice after a stop leaves out no file that was not compared. `consume` asks the same question in the background.
- **Cost:** the cluster reads the imported minutes once more. A resumed import converts the lines that it skips. [The decision](../one-reader-for-each-value.md) has the figures.
- **Test:** four tests from `test_the_log_and_not_the_order_of_replies_says_which_row_counts` in `tests/loading/test_repeated_ids.py`, the last in `test_stopping.py`, and `test_kafka_collisions.py`.
- **What remains:** `consume` tallies as `uncompared` what exceeds 2 million events between two look-ups, and a crash loses the check of what was committed since the last one. An import that is killed and never run again lists nothing.

## Another user's event in a topic

`consume` listed only events with another campaign or amount, so two producers that numbered one campaign's events from 1 lost half of them in silence.

- **Fix:** it lists every event that differs from its original. An import spares a repeat whose original is in the same file, but a topic has many producers, and so is no such evidence.
- **Cost:** a retry with a new time is listed too.
- **Test:** `test_the_listed_events_are_those_that_the_log_does_not_count` in `tests/loading/test_kafka_collisions.py`.

The limit of 2 million and the crash were not fixed. No count depends on the check. To close both, each commit would have to wait for a look-up, which reads the whole dedup window of the log.
With a commit each second, the cluster would read each event about 300 times. With one every 30 s, lag and the work after a crash would be 30 times as large.
`tests/known_bugs/test_2060_consume_misses_reused_ids.py` now shows the limit.
