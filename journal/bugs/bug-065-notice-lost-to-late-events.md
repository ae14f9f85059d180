# With late events flowing, advertisers whom a replay changed got no notice

**Found by** a model that tested billing, from a caveat in the docs.

**Cause.** Who changes was worked out before the last catching up. Late events that were served as valid after that, and then
blocked by the switch, were in neither the notice nor the totals.

**Fix.** The leader notes the served and staged blocks that are published during the long comparison, and adds just those while
the slow path is held for the switch. It keeps touching their files, since compaction may retire them meanwhile.

**Rejected.** Comparing everything during the hold is simplest, but closing would wait for 90 days of blocks.

**Cost.** One short job in the hold. If a campaign is changed only by such events, and its advertiser had earlier counts, the
campaign's own figures read as not kept.

**Test.** `test_a_replay_reports_the_late_events_that_came_while_it_was_compared` in `tests/simulator/test_activation.py`.
