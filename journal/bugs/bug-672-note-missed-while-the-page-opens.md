# Bug 672: a page that opened during a switch showed the replay's note a minute late

**Status:** fixed. A full run of the tests found it: `test_blocked_conversions_show_in_the_preview_the_note_and_the_filtered_events` saw the new counts, and for 60 s no note.

## Cause

The advertiser's page reads the notes once a minute, and at once when the counts' `replayed_through` changes. It assumed that its first notes were as new as its first counts.
A replay that switched between those two answers therefore changed nothing that it watched. The counts were right.

## Fix

If the first counts show any replay, the page reads the notes again. That costs one more request when such a page opens.

## Test

`test_a_replay_that_switches_while_the_page_opens_has_its_note` in `tests/dashboard/test_true_figures.py` forces that order.
