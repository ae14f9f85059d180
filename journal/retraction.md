# How stale results are retracted

**Problem.** Provisional counts give way to exact ones, and exact ones to a replay's. A reader must see each window from
exactly one source, and a count that falls to zero must disappear.

The table sets the known ways for this to go wrong in other serving layers beside what prevents each here. The
descriptions of those systems come from a survey of their documentation and issue trackers; none was run.

| Failure | Known from | Here |
|---|---|---|
| A range is half replaced | Druid switches each time chunk separately. Pinot's time boundary moved with the first of several segments. | One record switches a partition's whole range, and an advertiser lies in one partition. |
| A gap reads as zero | Druid's brokers can hear of a drop before the load. Summingbird's merge shrinks when a batch is missing. | The timeline lists the files. One that can't be read is an error. |
| Both paths count a window | Druid handed off one partition before its sibling. | One number, `exact_until`, divides them, and it is captured with the fold's counts in one step of the loop. |
| A count that fell to zero stays | Druid needs tombstones. | A row is visible only while its block's epoch governs its minute. The switch hides every old row at once. |
| Rows flicker or are lost | Pinot's upserts; Flink's reordered pairs of retraction and insertion. | Blocks never change, and readers get whole windows with absolute counts, never deltas. |
| A rollback moves readers backwards | Pinot's segment lineage. | A rollback is a further epoch, with higher versions. |
| A stall looks like quiet | Materialize, without progress messages. | A stream has a message every second, with `as_of`. |

## Reading one snapshot without holding the loop

`serving/windows.py` captures the timeline's outline, the names of the visible blocks and the fold's rendered minutes
without yielding. A worker then reads the blocks. Compaction may remove one in between.

| Option | |
|---|---|
| Count references to files | Every reader on every node must be known to the collector, and a stuck read keeps files for ever. |
| **Let the read fail, and take a new snapshot** | Chosen. It is tried three times, and only if a captured file has left the timeline. |

`/v1/log` can take far longer than any file lives. It fixes the last position on its first page and uses whatever files
exist for each later one, since a log prefix never changes.

## The cost of reading

100 range queries a second (a third each of an hour, a day and 90 days, for Zipf-distributed advertisers) over 2,500,000
seeded events, on three nodes. One 60 s run each, on a shared 32-core AMD EPYC machine that was busy with other work:
`kestrel bench --scale 0.25 --streams 2000 --queries 100 --duration 60s --no-replay`.

| | Cores in the read workers | 90 days by day, p50 |
|---|---|---|
| Read every block each time | 0.94 | 39 ms |
| Keep recent exact sums, 32 MiB a worker | 0.51 | 25 ms |

The sums are filed under the names of the blocks that they came from. So nothing is ever invalidated: an amendment, a
switch or a compaction changes the names, and the old entry is simply not asked for again.
