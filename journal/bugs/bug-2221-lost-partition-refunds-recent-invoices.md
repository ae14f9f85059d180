# Bug 2221: a partition that began again refunded its invoices within retention

## Who found it

A model that wrote none of the code.

## How it showed

1,000 clicks of 30 days ago had been invoiced. After `trust-disks` and `cluster confirm`, ten clicks were invoiced at -990.00.

## Cause

As for bug 2031. No sender keeps events for 30 days, so they never came back.

## Fix

The rule of bug 2031 applies at any age. Its first version applied only to periods that had begun to expire, on the wrong guess that an operator who confirms has got back all the rest.

## What it cost

A period that lacks even one billed event gets no adjustments until that is back.

## Test

`tests/backup/test_simulated.py`

## The lost minutes read as exact

Readers still saw the lost minutes as exact, with no `incomplete`, and so did the invoice of a period that had none before.

A log can't know what it has lost. But it knows that the lost live events lie in the minutes that were not yet exact, up to the present one. `Timeline.gaps` now keeps those, from level 8 on, and windows and invoices show them as `incomplete`.
A restore adds them in its own record. After `trust-disks`, a leader logs `LossNoted` before it serves, so no window turns exact without its mark. A home adds them when it gathers a stripe's accepted loss.

Nothing shows whether all events have come back, so the operator says so, with `kestrel cluster confirm --complete`. A plain `confirm` can't mean that, since it is also needed when events are lost for good.

These were considered and not built:

- Adding the minutes to `Timeline.incomplete`. Breakdowns would get 410 after every restore, and spend and budgets would be `unknown` for the day.
- Marking every skip. A power cut skips positions too, and loses nothing.
- Marking all of retention. That would be true, since late events can lie anywhere, but it would tell readers nothing.
- Deciding by the marks which periods stay as billed. A period would then get no adjustment until the operator's word, and one that lost an import would be refunded.

It cost three kinds of record and three fields at level 8, and one more commit in the takeover after an accepted loss. The tests are in `tests/backup/test_gaps.py` and `tests/simulator/test_gaps_of_stripes.py`.

## What remains

- The earlier minutes of lost late events and imports are not marked: `tests/known_bugs/test_2221_lost_late_events_stay_unmarked.py`.
- Nor are the minutes of a return to snapshots, or of a loss from before level 8.
- Spend, budgets and breakdowns show no mark.
- The feed of changes sends only windows that have counts. So a minute that has lost all its events has no row there, and no mark.
