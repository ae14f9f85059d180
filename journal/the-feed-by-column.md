# The feed of changes, by column

**Problem.** `export --changes` took 151 s for 4.4 million rows. Here it took 128 s for 4.26 million: 5 million imported events in 60 days, so nearly every row is a window of its own.
That is 1.2 GB of NDJSON. All figures are from a Xeon whose cores other work shared, one run each, with three nodes on the same machine.

## Where the time went

| Stage, in µs for a row | Before | After | Floor |
|---|---|---|---|
| The leaders' workers, which write the lines | 13 | 4.5 | 0.5 to read the blocks |
| The rest of the cluster, with its idle work | 9, with compaction after the import | 1.8 | About 1, for three copies of 280 bytes |
| The command: decoding JSON | 3.1 | 1.8 | 1.8 while rows are dicts |
| The command: rows and Parquet | 9.4 | 3.5 | 0.5, Parquet's own writing |
| **Wall time** | **128 s** | **28 s** | About 10 s with JSON |

The stages are shares of sampled profiles. Before, the cluster and the command took turns. Now the next answer is asked for while the last is written.

| Step | Wall | The command's CPU | The cluster's |
|---|---|---|---|
| Before | 128 | 53 | 96 |
| A page is put together from arrays, and the command writes columns | 92 | 34 | 71 |
| The command decodes 256 KiB at a time and asks ahead; labels are made from a text with gaps | 76 | About 28 | 85 |
| Labels are made once for each run of alike windows, in place of those gaps | 28 | 23 | 27 |

The rows equal the earlier ones, and the command's memory fell from 532 to 303 MiB. For 270,000 rows, its CPU time fell from 6.0 to 3.0 s as CSV, and from 4.0 to 1.8 s as JSON.

**The wrong guess.** Labels were most of a worker's time, and I took that for each window having an amendment of its own. They had the same. A quiet history's block spans weeks,
so a page has more *minutes* than rows, and the cache by minute never hit. What labels share is everything but their times (`serving/runs.py`).

## What stands in the way

- **JSON.** Both sides now spend about 5 µs a row on it and on its objects. A feed in Arrow's format would end that, but is a second public format.
- **One advertiser with a million campaigns.** Blocks are sorted by campaign and the feed by window, so each page reads all of that advertiser again. Its 4 million rows of one day took 70 pages
  and 42 CPU-s, both before and after. Reading is over half of that. The first version took 54 s there, since it sorted a page each time that it shortened it.
  Pages four times as large would save most of the reading, but each would then be a message of 21 MB on a loop that saves events.

## Checked by another

A model that had not written it found no fault.

- The old and the new code wrote each slice of 18 seeded histories, with pages of 1 to 60,000 rows, replays, compactions, sums, and names with line breaks, quotes and NUL.
  The lines were the same and in the same order. Only the order of campaigns within a line differs, which JSON leaves open.
- On a cluster that was rolled from 0.6.0, both releases gave the same rows for a range, a view and the feed, as CSV, JSON and Parquet. The names included spreadsheets' formulas, and the sums had 18 digits.
