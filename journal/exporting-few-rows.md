# Exporting few rows of many advertisers

`export --all --skip-empty` took 17.5 s to write one row, since it asks for each advertiser in turn.

| Option | Verdict |
|---|---|
| More requests at once | The command itself takes 0.6 ms of CPU for each, so 12,000 advertisers would still take 7 s. |
| Read the feed of changes | It has only exact windows, and only UTC. |
| **First ask the whole network who had events** | Kept. One minute of 12,000 advertisers, with 35 rows, took 1.5 s against 26.1 s, and gave the same rows. That was one run each, on a crowded machine. |

If that answer is stale or incomplete, or leaves some events in `other`, every advertiser is asked as before.
It gains nothing where most advertisers have events: a day with 18,425 rows took 20 s before, and was not timed again.
