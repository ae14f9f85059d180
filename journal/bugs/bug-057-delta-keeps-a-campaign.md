# Bug 57: a delta stream keeps a campaign that has left the window

## Who found it

A model that tested deduplication, rules and replay.

## How it showed

A fix to deduplication emptied one campaign of an open window while another got its first event. The reader, merging deltas, kept
the old campaign.

## Cause

`difference` compares two texts cell by cell, since the fast path only appends campaigns. It noticed a campaign that had gone only
if the new text had fewer cells.

## Fix

A cell that differs must have the same name as the one in its place. Otherwise the window is sent whole.

## Test

`tests/serving/test_bounds.py::test_merging_a_difference_never_keeps_a_campaign_that_has_gone`; three of its four cases failed
before. The tester's script held three times in three.

## Options and wrong guesses

Sending whole windows after each change of epoch would cure this case, but not a fold that is rebuilt in another order.

## Cost

One comparison in Python for each changed campaign. A top stream sends a window whole when a campaign joins in its middle.
