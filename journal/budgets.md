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

Leaders look on a common tick of 0.5 s, and all gateways share each look. A gateway follows each partition once, and writes one message to all its readers.

## Credits

A credit is an entry of the books under its id, and an invoice lists the ones it took. So "once" needs no state beyond the invoices, whose compare-and-swap orders them. A bucket's journal has budgets
and credits, and an invoice's id digests its overdelivery and the ids of its credits.

## What the first version cost

`python -m benchmarks.budgets --nodes 3 --seconds 30 --scale 0.1 --history 3e6 --no-replay --invoices`, and the same with `--without`. That is 40,000 events a second, a tenth of the
standard load, but with all 12,000 advertisers, budgets on all 120,000 campaigns, and 3,000 ad servers on the stream. Each was run once, on a machine with a load average of about 90 on 32 cores.
So the figures are rough. The standard load is [below](#at-the-standard-load).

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

## At the standard load

`python -m benchmarks.budgets`: 400,000 events a second under TLS on six nodes, budgets on all 120,000 campaigns, and 3,000 ad servers. It ran on 16 virtual cores of a Xeon whose other cores were busy.
The 78% above came from a tenth of the load. At the full load the same design cost about a fifth more CPU.

**Runs in turn can't show a tenth.** The `step` and `serving` processes, which budgets don't touch, took 0.96, 1.05 and 1.07 cores in three runs of the same load. One of those runs made a real gain look like a loss.
So [a patch](../experiments/budgets_on_and_off.patch) switches the stream on and off every four seconds within one run. The four seconds with it also evaluate the events of the four without, so that errs on the high side.

### Where the CPU went

In cores. The second and third row are from sampling two nodes, for "Now" after the first change below. The fourth is what remains, and the floors are estimates. The last row is the whole cluster's: before, from runs in turn, scaled by those two kinds of process; now, from 14 pairs of four seconds.

| | Before | Now | Floor |
|---|---|---|---|
| The worker takes in counts and evaluates | 0.39 | 0.12 | 0.01: about 70 budgets run out a second, at 0.15 ms each |
| Leaders find and copy counts | 0.11 | 0.06 | 0.01: reading the changed advertisers' cells in C |
| Gateways write to ad servers | 0.13 | 0.12 | 0.05: one write a second for each, at 17 µs |
| Calls, and the rest | 0.2 | 0.03 | |
| In all | 0.8 of 4.2 | 0.33 of 3.79, or 8.8% | 0.07 |

The 0.33 has a standard error of 0.1. The nodes and the worker alone, which vary less, grew by 0.34 with one of 0.04. So it is under a tenth, but not by much.
Two thirds of the worker's time had gone into taking in the counts by name, and a twentieth into the rule.
Nearly every advertiser has an event in each look, so "only what has changed" was nearly everything.

### What was changed

| Change | Its own gain |
|---|---|
| **Allowances.** After each update the sheet tells the leader each advertiser's highest prices, and the least that any of its budgets has left. The leader adds up each advertiser's events in C, and copies its campaigns only when they can have cost that much. `/v1/spend` gets all the rest when it asks. Gateways share one job, and a look without news needs none. With a tick of 0.5 s in place of 0.4. | Worker 0.39 to 0.12 cores; leaders 0.11 to 0.06 |
| **A second round in place of a whole copy.** At first any new minute, block or edit had everything copied, since it can lower an allowance. Now the leader compares the unsent counts with the new allowances, and sends again before it answers. | `spent` p99 had been 956 ms, and the longest 1,231. Then 790 and 869, but at a quarter of the load. |
| **Gateways wait for the tick themselves.** They had asked at once, and the leader waited. A call that takes 0.25 s has its leader checked, so each look cost a second call and a round of heartbeats. No profile by function showed it. A histogram of samples by their time since the tick had a peak at 0.25 s. | Nodes 0.31 to 0.22 cores; the first at 0.4 of the load |
| **Earlier days are read again between looks.** A replay's switch outdates every opening balance, and reading them all stopped the stream for 7 s. Now an update spends 50 ms on them, first on those whose new events seem to have spent a budget, and the leader goes on until the next tick. No outdated balance is evaluated, and `as_of` stands still until all are done. | With a replay that switches: `spent` p99 6,633 to 799 ms |

Not built: exporting a minute's cells in their stored order, and comparing arrays. It needs no allowances, but by estimate costs 0.12 cores, and follows all campaigns.
A tick of 0.6 s would save a sixth of the writes, and leave only 100 ms of slack.

### The result

| One run each | Without the stream | With it | With it, and a replay that switches |
|---|---|---|---|
| From a click until `spent`, p50 / p99 / longest of 180,000 | | | 454 / 799 / 844 ms |
| Freshness p99: the median second, and the worst | 204 and 247 ms | 202 and 239 ms | 239 ms over the whole run |
| Cores | 3.79 | 4.13 | 7.28, of which the replay has 2.16 and `spend` 0.54 |

Of the typical 454 ms, 250 are waiting for the tick, and 80 for the other leaders' answers. The rest is saving the click, the look, and 500 writes on each node. The last ones just missed a tick.
An earlier run with the patch, before the last two changes, showed 11.5% more CPU. Without budgets none of this code runs, unless someone opens the stream.

Thirty days' invoices for 12,000 advertisers took 33.9 s with budgets and 18.1 s without, or 174 and 88 s of CPU. That is one run each, on three nodes and eight cores, with 10 million events in 90 days.
It is just within twice. These are first invoices, so those with budgets also bill the sixty days before.

### What stands in the way

- **A switch costs about 39 s of CPU,** or 3 ms for each advertiser, nearly all of it in pricing and billing 90 days. In a run of 90 s with one switch, budgets therefore cost 12% in all, or 17% of all but the replay.
  A new leader pays its share of that too, before its first answer. An upper bound from one bucket of the whole history would spare the advertisers that are far from every total. But `/v1/spend` needs the exact figure,
  and many real totals are spent, so it would help this benchmark more than a user.
- A read of `/v1/spend` after a switch does all the rest at once, in the stream's worker.
- An advertiser that prices types has no allowance, and is copied at every change. So, in effect, is a very large one, since any one of its campaigns' budgets sets the allowance.
- The worker's updates still pass over arrays of all campaigns, and each edit of rates builds a partition's price lists again. Neither midnight nor a stream of edits was timed.
- A write to an ad server costs 17 µs, and at this load every look has news for all of them.

## Amounts on the page

The invoice page multiplied each type's count and sum by its prices, in a second copy of `Price.cost`. The cluster now gives those amounts. They come only with `type_amounts=true`, because
an invoice must read the same before and after an upgrade.

The page's live estimates still price counts themselves. They did so in floats, and could visibly differ from the cluster:

| Case | The cluster | The page | Now |
|---|---|---|---|
| One click at 100000000.025. Such amounts are ordinary in rupiah. | 100,000,000.02 | 100,000,000.03 | The same as the cluster |
| One click at 0.125000000001 | 0.13 | 0.12 | The same |
| The CSV's `estimated_spend` | All digits | Six places | All digits |
| 112.00 of clicks under a budget of 100 | Costs 112.00, and bills 100.00 | 112.00. Only the card of budgets said why, and that is hidden once they have ended. | The tile says "before budgets". |

Amounts are now whole numbers of 10^-21, which also removed the clamps that hid a float's leftovers. A test in the browser prices 300 random cases of rates, types and sums with both copies, and demands the same digits.
A total on the page is still rounded once, while an invoice rounds each line. So the two can differ by half a cent for each line.

The second copy stays. To remove it, every window of every stream would have to carry its amounts, and so leaders would have to read rates for each update, and send all windows again when a price is backdated.

## Checked by another

A model that had not written the allowances tried to make the stream miss a state, or give a wrong one.

| What was tried | Result |
|---|---|
| 60 seeds of 260 turns beside the minute-by-minute model, with backdated budgets and prices, amendments, replays, compactions, expiry and skipped looks | Every look agreed. |
| Four runs of 100 to 120 s on three real nodes, at about 7,000 events a second, with 555 or 2,100 budgets. Each crossed midnight, and had late events, about 200 edits and five to eight replays. Three had kills, pauses or killed workers, two had spread partitions, and in two the clocks were 0.4 s apart. | Each message of all three gateways was compared with what had been saved by its `as_of`, and sent by its arrival. None of 2.5 million states that this decided was wrong. But `as_of` could go back: [bug 1771](bugs/bug-1771-returning-leader-takes-states-back.md). |
| `type_amounts` with each kind of token, and during a roll from 0.6.0 | It is guarded as the invoice is, and the contract allows new names. A leader of 0.6.0 leaves it out, and the page then shows a dash. The manual now says so. |

The real runs had too few budgets for a catch-up of many seconds, so a leader's death in the middle of one was not seen.
