# A fix to deduplication was credited as `amendment`

**Found by** a model that tested billing. A replay under another idea of a duplicate credited 30 clicks, and the invoice blamed
late events, of which there were none.

**Cause.** The cause was inferred from counts alone: only late events were thought to change a campaign's number of events.

**Fix.** If the epochs and the number of a campaign's events have both changed, drafting counts that campaign's raw records
since it was last billed (`billing/late.py`). None means `epoch`. As many as the number rose by, and no invalid ones, means
`amendment`. Anything else is both. A drafting job asks for the list of archives only then, so other invoices don't pay for it.

Blaming the epoch whenever the number fell would have passed the reported case. It is wrong when a fix is undone, and when late
events come with it. It remains as the rule for periods whose raw records are gone.

**Test.** `tests/billing/test_adjustments.py`, with a campaign for each case, and the fix undone.

**Cost.** Such an invoice is drafted twice, and needs the archives of its late events.
