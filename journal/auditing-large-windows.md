# Auditing large windows

**Problem.** An audit once took 201 s where a replay of the same events took 6 to 11 s, and nobody had kept its shape. So six shapes were tried, in CPU-seconds of one partition's jobs:

| Shape | Records | Replay | Audit |
|---|---|---|---|
| One advertiser with a million campaigns | 4.0 million | 3.6 | 4.9 |
| 60 days with a sum and three views | 4.0 million | 12.1 | 20.0 |
| Events of 1 KB, 20 campaigns, a sum and views | 1.5 million | 3.5 | 15.6 |
| Eight large campaigns, 40% resent | 5.3 million | 0.3 | 13.2 |
| The same with long ids; with views | 5.3 million | 0.2; 2.7 | 11.6; 18.7 |
| 20 campaigns with 234,000 events a minute, 40% resent | 19.7 million | 0.8 | 26 |

The ratio comes from large windows. A campaign's minute can't be divided, so a sample that aims at 2,000 events may take 250,000, at 37 µs each in plain Python.
An audit took up to three in each partition, and three more for each 20 million events. The 201 s themselves were not seen again; the last shape has their ratio.

| Option | |
|---|---|
| No sample of a large window | A fault that only large counts meet would never show. |
| Recount only the start of the window's log, both ways | It checks the kernels, but no longer the number that is served. |
| One large sample, and further ones as much rarer as they are larger | Built, and then undone, since audits and invoices' checks missed a planted bug: see [bug 1770](bugs/bug-1770-large-sample-hides-the-others.md). |
| **A sample of each kind, however large** | Kept, as in 0.6.0 |

| Change | Its gain |
|---|---|
| Fewer large samples (undone) | In the last shape, 235,000 sampled events for 468,000. With late events most windows are small, and it gains less: over 200 seeds of the fourth shape, the mean fell from 182,000 to 156,000, and the largest from 527,000 to 290,000. |
| Ids and addresses are spelled without `uuid` and `ipaddress` objects | They were a fifth of a sample under a profiler. It was not timed by itself. |
| Both, side by side with the old version | 25.7 and 26.5 s became 13.7 and 12.7 s. Most of that went with the first. |
| Views' keys are no longer copied to count events | 21.8 s became 18.0 s in the second shape, in one run. |

Single runs first suggested a gain of three times. That was the luck of the draw, which the 200 seeds showed.

## What stands in the way

With one large sample, the last shape still took 17 times a replay, and over half was that sample. Most of the rest finds duplicates afresh,
where a replay trusts the stored verdicts. Both are what makes an audit independent, so it takes a sample of each kind again.
