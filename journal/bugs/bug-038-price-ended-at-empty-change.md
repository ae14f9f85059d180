# A backdated price ended at a command that had changed no price

**Found by** a model that tested billing. After `--tz`, or a second load of one file, a cpc that was dated five days back ended
at that command.

**Cause.** Those commands stored a change, and a change of no price was taken for a confirmation of all.

**Fix.** Edits store no such change, and pass those that are stored. A price that did change there when it was set still ends a
backdated one. The design, and what else was tried, is in [bug 34](bug-034-edits-of-rates.md).

That went too far for edits with a date: see [bug 178](bug-178-dated-price-dropped.md).

**Test.** `test_a_correction_outlasts_whatever_changed_no_price` and
`test_a_scheduled_price_outlasts_one_that_was_dated_back_to_meet_it` in `tests/billing/test_edits.py`.
