# Events for closed windows

An ad server that was cut off still has billable events, and importing history is the same thing by the million. Their
duplicate verdicts must be exact against the whole archive, although the fold has long forgotten those ids.

## Finding earlier copies

Measured with 100 new stragglers (one partition's share of a 15 s step at full load) against 66 million archived events.

| Option | CPU for the step | Bytes for each event |
|---|---|---|
| Read the ids of every row group that fits advertiser, type and minute | 1,740 ms | 0 |
| **A Bloom filter for each row group, then read only the hits** | 65 ms | 2.3 |

Not built:

- One filter for each file. A hit would not say which of a large advertiser's row groups to read.
- Parquet's own Bloom filters. They would cover one column, not advertiser, type and id together.
- Checking a whole filter on each probe. That reads 300 KB to test 8 bits, so filters are cut into checksummed pages. An
  unchecked filter was never an option: one flipped bit hides a twin, and an event is billed twice.

## Which windows an amendment marks

The first idea was to mark only windows whose counts change. That breaks the promise about `through` in one case. If a late record
duplicates a record of *another* minute that was written after this window's `through`, then it is saved, yet it neither
is among the records up to `through` nor duplicates one of them. So a late record marks its window unless it has a twin in
the same minute. Plain resends, the common case, mark nothing and write no block.

Marks belong to an advertiser, not a campaign. Otherwise one window would have two versions, with and without `campaign=`.

## What turned out not to be needed

- A `late` column. A rebuilt fold asks which ids were late only to answer *pending* for their echoes, and an archived late
  record is already counted.
- Log order for the click cap. Order decides which clicks are over the cap, but not how many. An amendment needs only the
  number of earlier clicks, and a replay can read row groups in any order.
- A cache of finished steps. A step that was not published comes back with a later `through`, which a cache would miss.
  The rolling fold keeps its verdicts since `after` instead, and goes on from where it was.

## Shuffled imports

| Counting the late records of a step | Whole step, µs for each event |
|---|---|
| One tally for all 130,000 minutes (6 million events) | 8.0 |
| A tally and a block for each day (3 million) | 6.9 |
| A row for each record, summed by one sort; quiet days share a block (3 million) | 3.1 |
| **The same, and quiet days share an archive too** (3 million) | 1.8 |

The first two ran under a profiler, on a busier machine, so the gap is overstated.
