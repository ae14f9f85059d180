# Two late events on which a rule raised took gigabytes

**Found by** a model that tested the fix of bug 135, which caused it. With reports for 150 advertisers over 60 days, a step with two such events, 59 days apart, took 28 s and 2,135 MiB.

**Cause.** `BoundRule._unreported` built a set of every minute and advertiser that any report covered between the failed events.

**Fix.** It groups the reports by advertiser, and compares each failed event with the few ranges of its own advertiser and of anyone.

**Cost.** One pass over the reports, for each batch in which a rule raises.

**Tests.** `tests/counting/test_reports.py`. Without the fix, its five reports take 52 MiB. It allows 4.
