# Bug 1893: a larger step could put all its events into one part

## Who found it

A model that wrote none of the code, by reading it. It was never released.

## Cause

A step from a backlog may have 750,000 events for each stripe, but nothing made sure that they were spread. Clicks all go to the home, and resends of one id to one stripe.
With nine stripes, only the limit of 288 MiB held such a part. That is about 6 million short events, in place of 2.25 million.
By [an earlier measurement](../jobs-within-memory.md), its worker would take about 2.8 GiB in place of 1. That was not measured again.

## Fix

A step also ends once the home's own events and each round's fullest stretch add up to 2.25 million. Evenly spread events stay far below that.

## Test

`test_no_part_has_over_three_full_steps_if_one_stripe_got_all_events`, in `tests/simulator/test_overlapping_steps.py`.
