# Bug 1404: a dense or unsorted import slows down as it goes

Mostly fixed: see [imports in linear time](../linear-imports.md), which also says what is left. A model that wrote none of the code found it with a million events of 60 KB in no order of time, and with 40 million events in one minute.
[Its runs](../large-imports-beside-live-events.md) have the figures, and two ideas for a fix.

Each step adds row groups to the minutes that it touches, and each later event is looked for in the filter of every one. So the time is quadratic.
Counts stay right, and memory stays bounded. `tests/slowpath/test_imports.py` counts the keys that each step probes, without compaction, which joins files but keeps their row groups.
