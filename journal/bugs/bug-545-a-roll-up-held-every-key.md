# Bug 545: a roll-up of a view held every key of its range

**Who found it.** A model that wrote none of the code.

**How it showed.** A view had 9,000 new keys in each minute. The top five of eight hours took 1,796 MiB and 10.4 s.
On 0.5.0 another advertiser's read waited 18 s for it. Such reads have had a worker of their own since, and waited 0.12 s.

**Cause.** A scan gives each name a number, and keeps them all in a dictionary. An advertiser's campaigns recur, but a view's
keys are limited only within a minute.

**Fix.** A scan of a view gives up at 400,000 keys. The keys are then cut into ranges by the blocks' indexes of pages, and each range
is ranked by itself. No key is in two ranges, so the top is exact. The same read now takes 249 MiB and 7.9 s.
If the first range suggests more than 50 million keys, the read gets 422 at once. At that pace, so many would take most of a read's 120 s.

**Rejected.** A sketch of the heavy keys is not exact. Merging all blocks at once holds a batch of each, and a month has hundreds.
Always going by ranges would lose the totals that a dashboard's repeated reads rely on.

**Cost.** The first 400,000 keys are read twice, and nothing of such a read is remembered. It holds the `scan` worker while it runs.

**Test.** `tests/serving/test_wide_views.py`.
