# An import reports its duplicates, and its sources outlive partition 0

Models that wrote none of the code found 1013 and 1014. Bugs 509 and 510 were open.

## Other events with the same ids (1014)

Ingest answers for a duplicate as for its original, and judges a late event after it has answered. So only the log can tell.

| Option | Why not |
|---|---|
| Have the fold remember each id's content | It would grow the tables of all live traffic for the sake of imports. |
| Ask before each part is sent | An unsorted file would have its whole span read for each part. |
| Search the imported minutes afterwards | It would read the import's own events back, also in an empty cluster. |

None of those was built. The loader notes each partition's position before it first sends to it. After 2 million rows, and at the end, it sends 28 bytes
a row, sorted by time, and the partition reads only what it had up to that position. That overlaps with the wait for late events.

**Cost.** A million events into a fresh cluster of three nodes, by `checks/import_speed.py --dir`, three runs each in turn, on 32 cores at a load of 37 to 71:

| Thousand events a second | 0.6.0 | Now | For each CPU-second of the loader: 0.6.0 | Now |
|---|---|---|---|---|
| NDJSON | 92, 125, 152 | 102, 133, 135 | 190 to 208 | 162 to 180 |
| CSV | 93, 111, 126 | 100, 126, 124 | 130 to 177 | 120 to 136 |
| Parquet | 99, 159, 146 | 146, 193, 141 | 168 to 214 | 170 to 185 |

So the time is within the noise, and the loader takes about a seventh more CPU. A million rows that were all duplicates took 7.8 s, as their first import had.
Numbering advertisers in Python took most of the first version's extra time, and Arrow now does it. `send` skipped the search at first, [which left the bug open](bugs/bug-1300-gaps-in-an-imports-checks.md).

**Wrong guess.** That any difference should fail an import. The iPinYou log repeats 49 ids, one of them with another user. So another time or user fails
only a row whose file lacks the original. Another campaign or amount always does. Addresses aren't compared, since an ingest token could then search for one.

## A corrected zone (1013)

Searching for the first id in the hours around it would guess, and miss a swapped day and month. Instead a partition notes the digest of each file's first row, with its
time flags and one row's time. It is the partition of the file's first event, so that an import needs no other. A file that has only expired or future events is not noted, or
its mended flags would be refused. `checks/ipinyou.py` imports one log at two shifts, and now passes `--count-again` for that.

## Sources after a loss (509, 510)

Before anything is sent, partition 0 copies a source to each partition that has its rows. After a loss it takes back the highest versions. Older sources don't name their
partitions, so they are copied to all at level 7. The search for look-alikes and `--imported-before` are gone, and 509 with them.

**A trap.** That search had left rows rejected in existing sources, because they counted under other ids. Without it they would pass as mended. So a source from before
level 7 can't have a row mended at a time without records. A loss from before level 7 left no copies, so a new source of that time needs the user's word.

**Size.** The importer was meant to shrink. The deletions were outweighed by these three mechanisms and the report of uncovered sums. The two ways in which a
rejected row is freed for mending overlap, but each covers a case that the other doesn't, so both stayed.

**Tests.** `tests/loading/test_repeated_ids.py` and `test_unrecorded_rows.py`.
