# Budgets and credits

## The problem

Kestrel had no budgets. Polling spend five times a second stopped a campaign at 100.80 of its 100, late clicks took it to 112.00, and nothing could make the
invoice say 100.00. So the invoice that Kestrel verified was not the one that got sent.

## The rule, once

`Balances.bill` in `billing/caps.py` is the only code that compares a cost with a limit. The rule is stated by the minute, but while no limit changes, capping each
minute in turn bills what capping their sum does, for a campaign and for the advertiser above it. So callers pass *stretches*: minutes with the same prices, budgets and
days. A month is about thirty buckets from the blocks' roll-ups, and not 43,200. The page's "ran out at" reads single minutes only in the stretch where that happened.

`tests/billing/test_budget_model.py` compares invoices, `verify`, the stream, spend, the page's report and previews with a model that goes minute by minute in fractions.

## Where budgets are stored

| Option | Outcome |
|---|---|
| As further fields of a revision of the rates | Rejected on reading. A revision holds all prices, so a top-up would end a backdated `PUT` of prices, and copy a table of up to 480,000 campaigns. `edits.py` would need "a `PUT` keeps what it leaves out" for some fields only. |
| As a dated list of changes of their own | Chosen. The editor of prices never sees them. An invoice pins how many changes it knew. |

An entry `budgets` stays in the timeline, as `rates` does. So a partition without budgets is told by one look at its keys.

## Expiry

A minute's bill depends only on earlier counts and on rates, and neither can change below the floor. So filing stores the *outcome* of expired minutes, and not their counts:
billed, overdelivery and what was left, for each stretch. It cuts wherever uninvoiced days are cut, so no invoice can end inside one.

- Holding blocks back for two days would have been simpler to read. It was rejected because blocks of uninvoiced minutes are promised to expire.
- The existing final counts can't serve: a month's has no days.
- A daily budget counts the minutes of its day from before it was set. With under two days of retention those may be gone, so there the outcome is kept for every
  advertiser with rates. With longer retention only a budget that is backdated to the floor's own day lacks them, and that is refused.

## Rounding

Three periods that cost 0.335, 0.335 and 0.33 have lines of 1.01, under a budget of 1.00 that the rule never exceeds.

| Option | Outcome |
|---|---|
| Round down every period that has a budget | Never over, but half of all invoices far from their budget get an overdelivery of 0.01, and a spent budget may bill 99.99. |
| Round the running total | Overdelivery would be positive at times, and again appear far from the budget. |
| Track what rounding has added, and settle it only in the period that comes within that of the limit | Chosen. An unreached budget changes no amount, and a spent one is billed exactly. The price is an adjustment without a cause when an earlier period is invoiced later. |

## The stream

The first design re-read an advertiser's blocks whenever it was near a limit. By estimate that takes seconds at each midnight, and for each answer of `/v1/spend`, so it was not built.
The second was the rule in Arrow's decimals over all campaigns, which would have been a second copy of it.

What was built is part of the spend sheet, which already has the last days' counts in arrays. Each advertiser's balances at the start of yesterday come from blocks, once. A late event from before that
shows in its block's marks, and has them read again. At each look, floats add up the most that the new events can have cost, at the advertiser's highest prices. Only an advertiser for which that
reaches what was left goes through the exact rule. One that prices sums has no such bound, and goes through it at every change. The sheet's totals are now added up only when `/v1/spend` asks.

Leaders look on a common tick of 0.4 s, and all gateways share each look. A gateway follows each partition once, and writes one message to all its readers.

## Credits

A credit is an entry of the books under its id, and an invoice lists the ones it took. So "once" needs no state beyond the invoices, whose compare-and-swap orders them. A bucket's journal has budgets
and credits, and an invoice's id digests its overdelivery and the ids of its credits.

## What it costs

`python -m benchmarks.budgets --nodes 3 --seconds 30 --scale 0.1 --history 3e6 --no-replay --invoices`, and the same with `--without`. That is 40,000 events a second, a tenth of the
standard load, but with all 12,000 advertisers, budgets on all 120,000 campaigns, and 3,000 ad servers on the stream. Each was run once, on a machine with a load average of about 90 on 32 cores.
So the figures are rough, and the standard load itself has not been measured.

| | Without | With budgets |
|---|---|---|
| From a click until `spent`, p50 / p99 / longest of 84,000 | | 458 / 786 / 941 ms |
| Freshness, p50 / p99 | 93 / 153 ms | 105 / 210 ms |
| Cores in all | 0.78 | 1.39 |
| Of those, the nodes' loops and the `spend` workers | 0.63 and 0 | 1.06 and 0.15 |
| Thirty days' invoices for 12,000 advertisers | 47 s, 109 CPU-s | 86 s, 197 CPU-s |

The aim was a tenth more CPU at the standard load, and unchanged freshness. 0.6 of a core would miss that, and freshness was worse. The guess had been that the worker would cost most, but three quarters
are on the nodes' loops. Those copy the open minutes for each look, and write the streams; [a later profile](bugs/bug-1430-edges-of-budgets.md#where-the-cpu-goes) shows that writing costs more. Ten probes a second gave every look a change, so each reader got a message at every look,
and heartbeats besides. Next to try: write the streams from the serving processes, as those of counts are, and leave out a heartbeat that follows a change.

The invoices are the first, so only those with budgets read the sixty days before. The history was sparse. One advertiser with ten campaigns and traffic on all 90 days took 5.7 ms to draft, against
0.8 ms. Billing a stretch in one pass had brought that down from 7.2 ms. A request costs about 9 ms besides.
