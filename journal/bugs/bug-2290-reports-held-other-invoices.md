# A rule's errors for 30 advertisers held the invoices of all others

**Found by** a model that tested the fix of bug 135, which caused it. A rule raised in every second minute of a day for 30 advertisers. A 31st got 409 for its invoice.

**Cause.** An epoch kept one report for each run of minutes, and had room for 10,000 of those. Later ones named no advertiser, and so held everyone.

**Fix.** The room counts advertisers. Each one's reports are joined into 16 ranges for each rule, as its holds are. The minutes that reports newly cover are held,
so a joined gap is never billed unasked, and accepted minutes are not held again. An epoch that is not strict keeps no reports.

**Not chosen.** Always keeping 16 ranges allows 160,000 reports, which every job carries. They took 0.69 s to pickle and load on a busy machine, against 0.03 s for 9,600.
So beyond 625 advertisers, each one that has a further error keeps only its share of 10,000 ranges.

**Cost.** Reports are wider, so a hidden shortage can pass more of that advertiser's events, under a hold. Beyond 625 advertisers their own holds are wider than in 0.7.0.

**What remains.** An acceptance frees no room. After errors for 10,000 advertisers under one epoch, those of further ones hold the whole partition.

**Tests.** `tests/timeline/test_reports_of_errors.py`.
