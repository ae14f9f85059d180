# Bug 1700: an invoice slipped past the hold that a journal's reading placed

**Fixed.** No release has the bug.

## How it showed

`test_a_recovery_takes_back_the_sound_books_and_holds_invoices_for_what_is_lost` failed once, on a crowded machine. After a loss, an invoice got 200 where it should have been held with 409.

## Cause

This is by reading, and fits the log. An invoice looked at the holds before its draft, and asked whether the journal had been read only after it. The partition places its hold, and then notes that the journal is read.
If both fell within the draft, both checks passed. So one invoice could be issued before the operator had repeated a lost order.

## Fix

The invoice first asks whether the journal has been read, and then looks at the holds.

## Test

`tests/backup/test_holds.py` lets the reading end before each of the two looks.

## What was left

A second reader found that the holds were not looked at again after the draft. That is [bug 1840](bug-1840-hold-missed-a-draft.md).
