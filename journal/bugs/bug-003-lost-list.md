# A partition without its list file stopped, or billed what the list blocks

**Found by** a model that tested the operator's tools. With one partition's copies of a list deleted, it had no leader
after a restart, although every other partition had the file. After `trust-disks`, a partition that had gone back to before
the list ignored the rules, while the epoch read `active`, and no replay ended.

**Cause.** Only a list's own holders were ever asked for it. A missing list was recorded as affecting no minutes, so each
fold asked for it again. Only the gateway that took an order ever stored its lists. And `active`, once stored, was final.

**Fix.**

- A fetch that fails for a list looks for the same checksum: in other partitions' folders, among expired and salvaged
  files, and on the replicas and six other nodes (`files/borrowing.py`). Ordering the same list again therefore mends it too.
  For that, a whole list is written again if the gateway lacks the earlier file.
- A leader takes an epoch's lists into its timeline before it begins that epoch.
- If no copy is left, the list is absent for the minutes that it governs, without an end while it is in force. Late events
  there wait. Folds count without it, and those counts are neither served nor written to blocks.
- When it is back, every fold is built again, so the open windows return at once, and the closed ones are backfilled.
  Other rules end the absence for the open windows, and their replay for the rest.
- An epoch that an answering leader has not finished no longer reads `active`, and says what it waits for.

**Rejected.** Serving counts without the list keeps dashboards alive, but they would be wrong. Leaving open windows hidden
until they close, as for archives, doesn't fit a file that governs all later minutes.

**Cost.** While no copy exists, that partition's live reads get 503, and late events hold retention back. If anything waited,
the backfill recounts all the minutes that the list governs.

**Tests.** `tests/node/test_lost_lists.py` and `tests/timeline/test_lists.py`.
