# How long the commands take

The aim was to find the longest wait that a user meets, and shorten it. The cluster had three local nodes, on a 32-core
AMD EPYC virtual machine with a load average near 20 from other work. Times include starting Python.

## Small inputs

Medians of three, on a cluster with a few events.

| Command | Seconds |
|---|---|
| `kestrel --help` | 0.04 |
| `COMMAND --help`, which imports that command | 0.12 to 0.23; 0.44 to 0.56 for `send`, `import` and `bench`, which load NumPy and Arrow |
| `status`, `token`, `counts`, `export`, `audit`, `invoice list`, `replay list` | 0.27 to 0.36 |
| `send` of one event | 0.62 |

Importing aiohttp is 0.13 s of each client command. A second, lighter HTTP client would save that, and was not worth
having two.

Single runs: `scripts/setup` in a new clone took 29 s, and the demo's story 92 s. A minute of that is the wait for the
last window under the old rules. Importing 10,000 rows took 8.9 s, nearly all of it waiting for the next amendment.
Now that a partition amends as soon as it falls idle, it took 0.4 and 1.4 s.

## Large inputs

One run each. The history is `python benchmarks/history.py files --events 5e6 --days 60`: 12,000 advertisers, and so
sparse that 5 million events make 4.3 million rows of counts.

| Command | Before, s | After, s |
|---|---|---|
| `up` on a new folder; on this history; stopping it | 2.2; 1.9; 0.13 | |
| `import` of the five Parquet files, until all is counted | 16.9 | |
| `status` | 0.25 | |
| `backup` | 1.0 | |
| `export --all --from 30d --step day` (720,770 rows) | 12.4 | |
| `export --all --from 1h --skip-empty` | 4.7 | |
| `export --all --from 1d --skip-empty`, by minute | Stopped after 135, when it had last shown 64% | 58.8 |
| `audit --from 90d` | 14.4 and 13.6 | 8.3 |

**The export by minute was the worst gap**, and it is the example in the command's help. It fetched 17 million windows
to write under 100,000 rows. It also finished one advertiser before it began the next, because the check for a replay's
switch had to come before and after that advertiser's pages. Now those checks are tasks in the same queue as the pages,
and the first asks by hour, so pages leave out the empty hours at their ends. What remains is up to six requests for
each advertiser. An endpoint that reads a whole partition's blocks would be far quicker, but would be a second way to
read counts, with its own snapshot rules. It was not built.

**The audit** asked one day at a time, to show progress. Quiet days share files, and each request waits for its slowest
partition. One request for all 90 days took 7.2 s, but shows no progress, and on a busy cluster would stay open for
hours. So the stretch doubles, up to 16 days, while requests take under 3 s.
