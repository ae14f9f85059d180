# Bug 1404: a dense or unsorted import slows down as it goes

Mostly fixed: see [imports in linear time](../linear-imports.md), which also says what is left. A model that wrote none of the code found it with a million events of 60 KB in no order of time, and with 40 million events in one minute.
[Its runs](../large-imports-beside-live-events.md) have the figures, and two ideas for a fix.

Each step adds row groups to the minutes that it touches, and each later event is looked for in the filter of every one. So the time is quadratic.
Counts stay right, and memory stays bounded. `tests/slowpath/test_imports.py` counts the keys that each step probes, without compaction, which joins files but keeps their row groups.

## After a change of leader

A new worker's filter lacked all earlier row groups, and it probed those for the rest of the import. But a row group that is probed for many keys soon has a false hit, and must be read.
The worker now adds the keys of such a group to its filter, within the same 112 MiB. So a takeover costs one reading of the earlier records, and one more of those that compaction moves to other files.
`test_a_new_worker_stops_probing_the_row_groups_that_it_has_had_to_read` counts the probes: 300 in the new worker's first step, and none after it. It was not timed on a real import.

**What remains.** A new worker's first step still grows with the archives of its minutes, which is what `tests/known_bugs` shows. So do the steps past 39 million records, and those of an import that is mostly duplicates.
Only an index that is divided by key would cure those, and that is a new format.
