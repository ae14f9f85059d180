# Result blocks

A read wants one advertiser's rows out of as many as 90 days of blocks. Opening a Parquet row group and reading one small
column takes 150 µs or more, and a read needs seven, so blocks have a format of their own.

- **Order.** By advertiser, campaign and minute. A merge can then stop between any two campaigns, so its memory is
  bounded even if one advertiser has a million of them.
- **Roll-ups.** 15 minutes serves every time zone. Quiet data barely shrinks when rolled up, so a roll-up is stored only
  if it has a third of the rows.
- **Rows add up.** An amendment writes only what it adds, and never reads the old counts.

| 90 days by day, of quiet history | Blocks | ms |
|---|---|---|
| A block for each day (10 million events) | 91 | 20 |
| **Days under 65,536 rows share a block** (1.7 million events) | 4 | 1.0 |

The cost is for each block, not each row: opening it, and decoding a page of counts and a page of marks. Pages first held
512 campaigns, and decoding their keys was 39% of a read in a running cluster. They now hold 96. That alone made writing
slower, since each page chose its integer widths with several NumPy calls; the widths of all pages are now found at once.

Not done: marks in the same pages as counts, which would halve the pages read for imported history. Busy days still cost
one block each.
