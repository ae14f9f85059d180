# Keeping invoices within budgets

## The problem

Testers made 0.7.0 bill 500.00, 130.00, 160.00 and 1000.00 under budgets of 100 (bugs 2050 to 2053). The model of budgets had missed all four: it covered about an hour, never changed a currency or retention,
and changed a zone only where nothing expired. And nothing compared an invoice with its budgets before it was issued.

## The wider model

`tests/billing/test_budget_histories.py` plays weeks, with changes of zone, currency, retention and lateness, stops of days, delayed filings, late events within a billing run, and replays that cancel out.
It compares invoices, their causes, `verify`, previews, the stream, spend and the page's report with the rule in fractions, and in the end it bills every minute.

| Code | Version of the model | Seeds that failed |
|---|---|---|
| 0.7.0's billing | First | 26 of 60. With only the amounts checked, 23 of 120. |
| Fixed, but for bug 2050 | First | 0 of 100 |
| Fixed, but for bug 2050 | Final | 2 of 20 |
| Fixed, but for bug 2052 | Final | 9 of the 16 that cut retention twice |
| Fixed | Final | 0 of 1,000 |

Random steps alone never met bug 2050, which needs a change of zone between two filings and an invoice that ends just there. So the final model has two steps that aim at the floor.

The model found one fault in the new code: a change of zone alone gave overdelivery the cause `rates`. Two more failures were its own. Late clicks that are invalid leave no adjustment, so they are rightly a cause of a later one.

## The guard

`billing/overbilling.py` adds up the invoices' amounts, and compares them with the limits. It uses no counts and no balances. Periods that lie wholly under a total budget may bill its highest limit together,
and those under a daily one that limit for each day that they touch. A period in which a budget begins or ends is not checked.

| Option | Outcome |
|---|---|
| Cap the invoice in place of refusing it | Rejected: it would hide the bug, and `verify` would disagree with it. |
| Refuse whenever the bills exceed a budget | Rejected: a lowered budget, or one overbilled invoice, would stop billing for good. |
| Refuse only if this run adds to the excess | Chosen. |

A refusal that nobody can resolve is an outage, so each known way to one has its own answer.

| Situation | Answer |
|---|---|
| 0.7.0 kept two days in one entry, and invoiced one of them | The entry is split by the later period's counts. |
| A period's counts are lost, so its budget looks unspent | It uses the budget by what it was billed. |
| Late events raise a period before such a one, which can't give its share back | That adjustment waits too. Only a first invoice for the earlier period is refused. |
| Minutes are filed while a lost budget is still in the bucket | Filing waits for the journal. |

Changing the overdelivery of a period with lost counts would be more exact than waiting. It was not built, since that invoice could never be verified.

## What it cost

The machine was shared, with a load average of 17 to 190 on 32 cores, so all figures are rough.

Thirty days' invoices for 12,000 advertisers with budgets, by `python -m benchmarks.budgets --nodes 3 --seconds 5 --scale 0.01 --history 3e6 --no-replay --invoices --servers 0`, in the order of the runs:

| Code | Load average when the run began | Seconds | CPU seconds |
|---|---|---|---|
| 0.7.0 | 37 | 68.7 | 341 |
| New | 169 | 197.7 | 433 |
| 0.7.0 | 108, falling to 36 | 71.8 | 330 |
| New | 36 | 84.9 | 385 |
| 0.7.0 | 34, falling to 17 | 59.3 | 317 |

A further run of the new code was stopped after 500 s, while the load rose to 150. So only one of its runs is comparable. That took 13 to 21% more CPU, and 18 to 43% longer, so these runs don't show that the aim of a quarter is met.
Drafting itself costs about the same, as the next table shows. The new code also registers each invoice in the metadata store, and waits for that. That is the likely rest, but it was not timed apart.

In one process, in turn, three times each. The history has 450,000 clicks over 90 days, for 200 advertisers with eleven budgets each. The last row has 2,000 advertisers, with a new click in each of 20,000 campaigns.

| CPU time | Before | After |
|---|---|---|
| Drafting and booking one month's invoice, ms | 8.7, 11.3, 10.5 | 10.0, 10.0, 10.6 |
| Comparing a replay's campaigns, as each preview does, s | 0.06, 0.07, 0.10 | 0.29, 0.27, 0.27 |
| All that precedes a switch, s | 0.71, 0.78, 0.71 | 0.76, 0.81, 0.94 |
| The meter's part of an update in which every campaign has changed, ms | 2.7, 2.4, 2.7 | 10.5, 9.3, 10.0 |

Comparing now reads every minute's row, at about 0.45 µs for each click of this sparse history. A dense one has far fewer rows than events, and was not timed. Comparing whole days would be cheaper,
but prices and budgets change at any minute.
