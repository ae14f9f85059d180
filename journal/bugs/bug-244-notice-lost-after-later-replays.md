# Bug 244: an invoice's credit lost its notice after later replays

## Who found it

A model that tested money and rules.

## How it showed

A replay with a notice credited an advertiser. After a later replay of all of retention, or after ten later ones, which changed
only another advertiser, the invoice showed the credit without the notice.

## Cause

The timeline forgot whom an epoch had changed once it left the schedule, which a replay of everything brings about at once. And
the page took a replay that was no longer among the last ten for an epoch of open windows, whose notice fits only minutes that
still have its number.

## Fix

The list stays until a newer epoch has governed the open windows of an expired minute. `/v1/epoch-notes?campaigns=true` gives the
start of every replay that has a notice, so the page quotes an unlisted one, as perhaps about other campaigns.

## Test

`tests/timeline/test_notices.py`, and the last test of `tests/dashboard/test_invoice_notices.py`.

## Options and wrong guesses

Quoting every unlisted epoch that lies between two billings needs no new field, but would put the notice of a block of new traffic
on credits for months that it never touched.

## Cost

The checkpoint keeps those names for as long as it would have without the later replay.
