# Bug 2056: changes that cancelled out were missed

## Who found it

A model that wrote none of the code.

## How it showed

New rules freed as many of a campaign's clicks as they blocked. The stream said `open` at 100.00 of 50, a preview said that nobody was affected by -190.00, the advertiser got no note, and overdelivery moved without a cause.

## Cause

In four places a campaign's total stood for its minutes.

## Fix

- The meter nets changes by campaign and part of a day, within which prices and budgets are the same.
- `comparing.changed_campaigns` gives each minute a weight of its own, and compares those checksums. Previews and notes both use it.
- `billing/changes.py` says which of an advertiser's minutes have changed since an invoice, and why.

## What it cost

Comparing reads single minutes, and not only roll-ups. See [the journal of this work](../keeping-invoices-within-budgets.md).

## Test

`tests/billing/test_changes_that_cancel_out.py`

## What remains

Replays that 0.7.0 switched have no note of such campaigns.
