# Bug 1240: a part of the floor's day can expire in a file of its own (open)

- **Found by:** the model that wrote the third fix of [bug 750](bug-750-forgotten-merges.md), by reading it.
- **How it shows:** after `trust-disks`, a lost archive stays absent, and status names it. It comes back by itself once the rest of that day has expired, or expires with it.
- **Cause:** the log counts rows by day, and a file expires with its last minute. A merge of over 2 million records or 128 MiB can write one day into several files, and lost archives that are sought together
  can have gone into different ones. If the forgotten records also deleted one of those as expired, the day's count falls short.
- **Fix:** none. Counts by minute would mend it, but would take 1,440 numbers for each archive of a day.
- **Test:** `tests/known_bugs/test_1240_part_of_the_floors_day.py`, expected to fail.
