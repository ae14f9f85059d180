# Spend

**Problem.** Ad servers need today's cost of 120,000 campaigns in under 250 ms, at most a second old. With six partitions
that is 20,000 campaigns each, in a day of blocks and about eleven open minutes.

| Option | Verdict |
|---|---|
| Running totals in the fold | Every event would pay, whether or not anyone asks, and late events, replays and rates would each need a correction. |
| Read the day for each request | Up to 29 million counts for each partition. |
| Refresh in the background, and answer from that | Quickest, but a saved event could be missing from the next answer. |
| **A worker keeps totals, and each request brings them up to date** | Chosen. Blocks never change, so each is read once. Requests that arrive together share an update. |

Only the last was built. Money is computed in Arrow's 256-bit decimals, which are exact for any price and count, and a seeded
test compares the result with fractions through midnights, replays and changes of zone and currency.

A cursor names the worker's totals and their update. Other totals can't know what the client was shown, so they send every
campaign with events in the last two days, zeros included. That is why a cursor lasts 23 hours.

## A wrong guess

The first version exported each open minute whose digest had changed, on the guess that old minutes seldom do. With one event in a
hundred late, all of them always had. The change feed already says which advertisers changed in each minute, so now only those
are copied, and the worker adds differences. For one partition, in CPU time on a busy machine:

| | On the loop | In the worker |
|---|---|---|
| Whole minutes | 36 ms | 108 ms |
| Changed advertisers | 7 ms | 56 ms |

## Measurements

`python -m tests.billing.measure_spend`: three nodes, 100,000 events a second offered, and one client that polls without a
pause. Each cell is the median and the 99th percentile of 30 s, in milliseconds, on 22 shared cores at a load average of about 25.

| | Answer | Its age on arrival | Events acknowledged | Age of counts |
|---|---|---|---|---|
| No polling, before and after | | | 22, 62 and 15, 33 | 16, 49 and 13, 31 |
| Whole answers, 9.4 MB | 152, 201 | 168, 238 | 24, 63 | 13, 48 |
| With `after`, 1.5 MB | 87, 121 | 103, 151 | 23, 48 | 12, 34 |

The first answer took 1.8 s. The first version's whole answers took 423 and 598 ms at a similar load. The worker gives way to
counting, so a machine with no core to spare misses the target: in two runs at load averages of 50 to 65, the medians were
410 and 573 ms, and the oldest answer was 1.2 s old.
