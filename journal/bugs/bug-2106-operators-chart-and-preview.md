# Bug 2106: the operators' chart, and a preview's catches

**Found by** a model that wrote none of the code.

**How it showed.** Opened while a stripe was dead, the page had no chart, and told the reader to add `after=CURSOR`. The chart's chosen button looked
like the others. For one added entry, a preview listed what the whole list catches, as if that were the change.

**Cause.** The first stream had no cursor, so it refused a stale answer. The page showed the API's advice as it came. The style for a pressed button
named only the other group.

**Fix.** The chart starts with `after=0`, and shows the stale counts in grey. The chart, the traffic and the breakdown drop advice about cursors. The
button is marked. The page and `kestrel replay show` say that the catches are those of whole rules.

**Test.** `test_a_dead_stripe_shows_in_the_summary_and_in_its_partitions_row`, `test_the_chart_follows_all_advertisers_and_says_when_it_cannot`,
and `tests/dashboard/test_operators.py`.

**What remains.** For replayed minutes, a preview gives the net change by advertiser, but not by rule. Counts don't record which rule caught an event,
so that would take a second recount under the old rules.
