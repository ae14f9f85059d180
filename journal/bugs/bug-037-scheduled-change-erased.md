# An undated rates file erased a scheduled change

**Found by** a model that tested billing. A file that named only the cpc was loaded across a minute's end, and advertisers lost
the rise of their cpm that was due in the next minute.

**Cause.** The command merged the rates of the next minute, and wrote them whole without a date. A minute later they replaced
the scheduled change.

**Fix.** The leader picks the minute and merges in one step, from only what was named. The design, and what else was tried, is
in [bug 34](bug-034-edits-of-rates.md).

**Test.** The seeded comparison in `tests/billing/test_edits.py` makes undated edits while minutes pass, among scheduled
changes.
