# Imports in linear time

**Problem.** Each late event was looked for in the filter of every row group near its minute, and each step of an import adds row groups. See [bug 1404](bugs/bug-1404-imports-slow-down.md).

| Option | Verdict |
|---|---|
| Rewrite the pieces into fewer row groups | Rejected: twice the compaction's CPU, and no help for one dense minute |
| An index that is divided by key, and merged in tiers | The whole cure, but a new format, and more writing for every event |
| Refuse late events by the time that their backlog needs | It protects live events, and leaves the import as slow |
| **The step worker keeps one filter of the late records that it has archived** | Chosen |

A row group's positions and minutes show whether all its records are in that filter, also after compaction. Only the events that the filter may hold are then looked for there.
It takes 3 bytes for each late record, up to 112 MiB, and is dropped half an hour after an import. Nothing is stored.

Six million late events of one advertiser in one minute, in steps of 100,000, without compaction. CPU time of the steps in ns an event; both ran at once, on a machine with a load of 80:

| Million | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Before | 1,110 | 2,240 | 2,581 | 4,055 | 4,399 | 4,975 |
| After | 838 | 1,071 | 724 | 1,105 | 1,160 | 946 |

"After" also has a probe in C that stops at a key's first missing bit. That was not timed apart. The runs of 40 million events, and of a million large ones, were not repeated.

**What stays slow:** an event is still looked for in each row group from before the worker started, or past a log's first 39 million late records. So is an event that really is a duplicate.
