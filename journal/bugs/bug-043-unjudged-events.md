# Events on which a custom rule raised were billed, with only a log line

**Found by** a model that tested exact counts, from a caveat in the docs. 100 clicks with a score of `0,1` made a rule raise.
They were billable, and neither status nor the epoch said so. Events that were exempted from a hanging rule were billed too.

**Cause.** An error was turned into a pass wherever the rule was called, and nothing reached the log. Billing never looked at exemptions.

**Fix.** Screening already calls each rule on each event once, so the child now also reports the rows that raised. The
timeline keeps them by epoch and advertiser (`timeline/unjudged.py`), and exemptions now name their advertiser. Status names the
rule. An invoice that bills or adjusts such minutes gets 409 while that epoch governs them, until `kestrel replay accept N`.
A lone event is also tried twice before it passes, as those of a batch are by halving, so one stray error passes nothing.

**Rejected.** Making raised events ordinary exemptions is less code, but 10,000 of them suspend the rule. One that raises on
1% of events would then soon pass the other 99%.

**Cost.** A report in the log for each such live event. The hold errs on the safe side: it includes duplicates, and events that
another rule blocks. Errors in events that were saved before release 0.4.0 are known only once a replay meets them.

**Tests.** `tests/counting/test_unjudged.py`. The cluster test in `test_screening.py` used to invoice exempted events; it now
expects 409, and accepts them first.
