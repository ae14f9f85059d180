# Bug 1561: one advertiser's stripes waived all credit

**Found by** CI on a crowded machine. In `test_the_advertiser_that_overloads_a_partition_is_refused_first`, neighbours were refused as often as the advertiser that overloaded their partition.

**Cause.** A gateway that is short of CPU [waives credit](../live-before-backlogs.md) while most logs are slow, and then refuses whole requests. One spread partition can be most of the logs.
With the gateway forced to count as short of CPU, the case of impressions on two stripes failed twice in two runs: 52 to 53% of everyone else's events were refused, against 58% of the advertiser's.

**Fix.** A partition counts once, with the wait of its slowest log. The same forced runs then passed. This was never released.

**Not explained.** The case that failed in CI was that of clicks, and its leader handed over twice. Only a sync of over 2 s gives such handovers, and other programs were using the disk.
That case passed 15 more runs, of which two had competing processes and four a forced shortage. So the run led to this bug, but may not have been caused by it.
