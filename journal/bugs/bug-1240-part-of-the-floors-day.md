# Bug 1240: counting by day could not prove that a lost archive was whole

**Found by** the model that wrote the third fix of [bug 750](bug-750-forgotten-merges.md), by reading it. A model that wrote none of that code found two more faults, also by reading.

## The problem

The third fix let the log count an archive's rows by day, and had merges drop only whole days. But files expire by the minute, so the count of the floor's day could be wrong in both directions.

| Fault | Effect |
|---|---|
| A merge wrote one day into two files, and the first expired | The count fell short, and the archive stayed absent after `trust-disks`. |
| The lost archive was merged with one that has since expired and left the log | The count was too high. Release 0.6.0 recovers this by the origin, which the third fix no longer filled in. |
| Merges kept the expired records of the current day (bug 1280) | By reading: with a retention of an hour, a quiet partition kept addresses for up to 25 hours, and 0.6.0 for about two. The test that forbade this had been loosened. |

## The fix

A merged file's origin names its *ancestors*: every archive that went into it, also through earlier merges (`archive/ancestry.py`). A merge takes whole archives and writes one file for each period.
So a file that names a lost archive holds all its unexpired records of that period. The file of a later period also vouches for the empty minutes before it, since the file before it may have expired.
The search needs descendants that cover the lost archive's unexpired minutes, on one node or on several. An exact count still suffices, and is what files without ancestors rely on.

Merges drop expired records by the minute again, and the original test is back. The log's rows by day are deleted, from two kinds of record and from the checkpoint.

| Rejected, on paper | Why |
|---|---|
| Rows by minute or by hour in the log | With hours of late events every step's file spans many, and a partition lists up to 65,000 files. |
| Expiring archives only by whole days | The count would be right, but every cluster would keep addresses for up to a day longer. |
| Stretching a split file's end to midnight, and bringing back 0.6.0's argument | It mends two cases, and leaves those with records on several nodes or a second loss. |
| Seeking a scattered archive by itself, since a step owns its positions | One step writes late and punctual records into separate files, whose positions interleave. |

The third fix had rejected ancestors because a day has 2,880 steps. But a tag is 8 bytes, or 11 in the footer, and each ancestor brought at least one record.
So a day's files grow by 32 kB at most for their steps. A scattered step is named in each period that its merge wrote. The cache of footers counts the tags in its limit.

**What failed.** The first version looked only at files with records near the lost ones. A file without any may still be the one that vouches for an empty period.

## Tests

`tests/slowpath/test_carving.py` has both counts' cases, and twelve seeded chains of merges and expiries. `tests/simulator/fleet/test_forgotten_merges.py` has descendants on three nodes.
