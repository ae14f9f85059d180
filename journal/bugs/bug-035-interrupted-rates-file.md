# An interrupted rates file, loaded again, left wrong prices

**Found by** a model that tested billing. A file that backdated a cpc was stopped by Ctrl-C and loaded again, as advised. Some
advertisers kept the old cpc from their next change on.

**Cause.** Carrying a price through later changes took one write for each. After the first, the second load found the price
already set, and carried nothing.

**Fix.** An advertiser's edits are one request and one record in the log. The design, and what else was tried, is in [bug
34](bug-034-edits-of-rates.md).

**Test.** `tests/billing/test_edits.py` books each series of edits as one record, up to 2,000 changes, and checks that
repeating it changes nothing.
