# An edit before the first rates' date started billing everything

**Found by** a model that tested billing. For an advertiser that was free for 20 more days, `--tz` alone, or a price for one
campaign, billed all its clicks from the next minute.

**Cause.** An edit of minutes without rates began from a copy of the first rates.

**Fix.** An undated edit begins with the first rates, and a zone adds no date. An edit that is dated into the free period sets
only the prices that it names. The design, and what else was tried, is in [bug 34](bug-034-edits-of-rates.md).

**Test.** `test_a_free_period_ends_only_for_the_prices_that_are_dated_into_it` and the seeded comparison in
`tests/billing/test_edits.py`.
