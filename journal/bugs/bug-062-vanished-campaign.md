# After a takeover, a spend cursor kept a campaign that a replay had emptied

**Found by** a model that tested billing. A fix to deduplication took all of a campaign's counts away, and the leader was killed
between two polls. The reader kept 30.00 for it.

**Cause.** A new leader sends every campaign that it knows, zeros included. It knew them from blocks and the fold. Rules leave
an invalid count behind, but a duplicate leaves nothing.

**Fix.** Two places still name such a campaign.

- **Exact minutes.** A replay already writes a file of the windows that it empties, for the feed of changes. That file now also
  has a row of zeros for each campaign that loses a whole day's counts, and spend reads those names.
- **Open windows** have no such file. The cursor now holds the definition and the first minute that wasn't exact. If another
  sheet finds another definition there, it reads the names from the raw records up to the cursor.

Reading raw records for both was simpler, but that is two days of a partition's events, not minutes. A 410 for the cursor would
have been right too, and would make every reader start again.

**Test.** `tests/billing/test_redefined.py`, for both cases.

**Cost.** The cursor has two more numbers for each partition; older ones still work. In the second case the partition is
`unknown` until the cursor's events are archived.
