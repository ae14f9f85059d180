# The last check of losses, wrong answers and budgets in 0.7.0

A model that wrote none of the fixes ran each of these. The code was `e0d531b8` unless a row says otherwise. The machine was a Xeon with a load of 13 to 52 on 32 cores, so times are rough.
It found no loss and no wrong count. It fixed [bug 1840](bugs/bug-1840-hold-missed-a-draft.md), and [the rounding of the page's estimates](budgets.md#amounts-on-the-page).

## The finders' scripts

Bugs 1000 to 1027 have 34 scripts. 32 held three times in three: the first round on `7432c191`, and the other two there or on `e0d531b8`.
The 29 without caps on memory or staged replays ran a fourth time on `d841046d`, with the same results. The controls were not run.

| The other two | Result in every run | Its replacement |
|---|---|---|
| `lakh_amount_is_refused` | Fails, since it passes no `--amount` | [With that flag](bugs/bug-1300-gaps-in-an-imports-checks.md#what-held), it held three times in three. |
| `one_zeroed_batch_beside_an_empty_disk` | No verdict | [Its test](breaking-the-upgrade-to-0.7.0.md#the-replaced-script) passed three times in three. |

113 older scripts, on the log, recovery, stripes, exactness, bills, clients, imports and tools, ran once each. 109 held.

| Script | Result | Why |
|---|---|---|
| `overlap_error_advises_doubling_salt` | Fails | It salts the whole file, against the error's advice. Changed to salt only the new rows, and to demand exact counts, it held three times in three. |
| `wait_passes_one_way_cut` | No verdict, twice | It expects the leader to stay. In the run that was read, the leader had changed. Status named the cut, and `cluster wait` failed, as it should. |
| `copy_put_back_stops_saving`, `home_and_stripes_wait_for_each_other` | No verdict | Their set-ups need a placement that they didn't get. The tests of bugs 551 and 534 pass. |

## A restore under load

Eight senders, two of them with queues, and two consumers of a mock Kafka sent 4,600 events/s without a break. 5% were late, and 2% were sent twice.
15 s after a backup all nodes were killed, and a new cluster was restored at the same addresses. One of its nodes was killed 1 to 4 s later, and in the second run a consumer too. Nobody resent anything by hand.

| Run | Distinct events | Counted | Resent by the senders |
|---|---|---|---|
| 1 | 273,896 | 273,896 | 152,188 |
| 2 | 252,534 | 252,534 | 122,859 |
| 3 | 282,357 | 282,357 | 160,449 |

Every count by campaign, minute and type was right. One nuisance: a sender logs a warning for each batch of pending events that it sends again, which made about 40 lines each.

## Ten times the usual size

Three nodes had an imitated cap of 1,280 MiB each, as in [the earlier runs](jobs-within-memory.md#figures), and eight cores in all. Each partition got about 1,000 live events/s. No process was killed for the cap.

| One run each | Took | Largest node, MiB | Live requests refused | Counts |
|---|---|---|---|---|
| Importing 60 million rows of one advertiser, as three files at once | 133 s | 1,062 | 0 of 3,248 | Right |
| Replaying those with a block and a view | 10 s | 1,062 | 0 of 280 | Right |
| Loading 108 million events of 36 advertisers, and replaying them with a view | 79 s and 22 s | 959 | 0 of 1,552 | Right |
| A million unsorted events of 60 KB: **only 677,000 were sent** in the 300 s allowed | 317 s until counted | 857 | 0 of 2,958 | Right |

In the last run compaction had brought the files down to about 225 by then, and nothing failed. But **no run of the whole million has ever finished.** Three more were cut short, at 660,000, 500,000 and 400,000.

**What stands in the way.** The first 450,000 took 10 s for each 50,000. Once the backlog had reached its limit of 1 GiB, they took about 50 s.

| Share of the step worker's time | At 200,000 | At 520,000, before the limit | At about 520,000 in another run, past the limit |
|---|---|---|---|
| Judging late events, mostly the search for twins | 11% | 16% | 82% |
| Writing the archive | 55% | 46% | 10% |

- **Wrong guess:** that the cache of footers was too small, since over 1,024 archives wait for compaction. With room for 16,384 it slowed down just the same.
- **Likely, but not shown:** at the limit, my sender repeated whole bodies that had been refused only in part. Each duplicate is looked for in every row group of its eight days, and a few in each step reach them all.
- A sender that repeated only the refused events still went from 21 s to 35 s, with 45% in that search. That run, on `d841046d`, shared its cores with other work. By reading, the filter of late records covers no row group that also has a live event.

This is [bug 1404](bugs/bug-1404-imports-slow-down.md). It costs only time.

## Releases and real logs

| Check | Result |
|---|---|
| `tests/compatibility`: a folder and a backup of each of the six releases | All 33 passed. |
| `tests/upgrade/test_under_traffic.py` and `test_spread_under_traffic.py`, from the real 0.6.0 | Both passed. |
| `checks/ipinyou.py` | All 2,035 rows equal DuckDB's, provisional and exact, also after a second import. The bill is 8.73 CNY. |
| The standard load with a replay | Not repeated here. See [the runs of 0.7.0](runs-of-0.7.0.md). |

## Budgets

| Check | Result |
|---|---|
| A campaign's events, shuffled and sent twice across a leader's death | Its test passed three times in three. It bills exactly 100.00, verifies, and runs the manual's pacing loop. |
| `python -m checks.history --seed 58 --duration 90 --rate 1000`, with a power cut, a storm, a lost machine and a torn log | Passed, with 72 invoices, 6 settled budgets, 15 entries of overdelivery and 41 credits. It doesn't follow the stream of budgets. |
| The pages of budgets and invoices, in a browser | Passed |
| The stream's delay, its CPU and a month's invoices | Not timed again. [The last figures](budgets.md#the-result) are one run each, and close to their limits. Bug 1840's fix has since added a read of the metadata store to every invoice, with budgets or without. |
