# Bug 2108: four commands that misled

**Found by** a model that wrote none of the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `invoice rates --tz Z --from DATE` changed the zone for all time. | A zone has no date, and the date was dropped in silence. | A new zone is refused if each edit that names it has a date, in a file too. First rates, and the zone in force, are taken. | `tests/cli/test_ratesplan.py` |
| `cluster drain --wait` on three machines waited for a day. | It named the obstacle, and polled on. | It fails once an obstacle has lasted 30 s with no node absent. That leaves time for a new machine to join. The drain stays ordered. | `tests/cli/test_drain_wait.py` |
| After retention was raised, a rejection named the old one. | The figure was how far back history reached, but the text called it retention. | The text says what the figure is, and that expired minutes don't come back. | `tests/configure/test_cluster_set.py` |
| `issue --all --month` failed for a month that begins before a new cluster's history, and said to run it again. | See below. | It names the flags that bill the rest. | `tests/cli/test_month_before_history.py` |

**What remains.** Such a month is still refused. Take an advertiser whose traffic began after the first minute of history, and one whose earlier
traffic was too old to be imported. They leave the same counts. Billing the rest of the month is right for the first, and too low for the second,
with exit code 0. So the user says which it is, by `--from`.

**Cost.** A command that changed the zone and a dated price together now takes two.
