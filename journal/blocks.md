# Result blocks

A read wants one advertiser's rows out of as many as 90 days of blocks. Opening a Parquet row group and reading one small
column takes 150 µs or more, and a read needs seven, so blocks have a format of their own.

- **Order.** By advertiser, campaign and minute. A merge can then stop between any two campaigns, so its memory is
  bounded even if one advertiser has a million of them.
- **Roll-ups.** 15 minutes serves every time zone. Quiet data barely shrinks when rolled up, so a roll-up is stored only
  if it has a sixth of the rows.
- **Rows add up.** An amendment writes only what it adds, and never reads the old counts.

| 90 days by day, of quiet history | Blocks | ms |
|---|---|---|
| A block for each day (10 million events) | 91 | 20 |
| **Days under 65,536 rows share a block** (1.7 million events) | 4 | 1.0 |

The cost is for each block, not each row: opening it, and decoding a page of counts and a page of marks. Pages first held
512 campaigns, and decoding their keys was 39% of a read in a running cluster. They now hold 96. That alone made writing
slower, since each page chose its integer widths with several NumPy calls; the widths of all pages are now found at once.

A read of one advertiser made some fifteen NumPy calls for each page, and then merged the pages. One native loop now adds a
page's rows to the answer's dictionaries. With an hour in nine blocks, in ms:

| | NumPy | **Native** |
|---|---|---|
| The largest advertiser's hour by minute | 0.98 | 0.51 |
| The same for each of 2,000 advertisers | 1.09 | 0.58 |
| One minute for each of them | 0.13 | 0.07 |

What is left is mostly for each block: checking that it is there, opening it and decompressing a page or two.

That loop made fine sections cheap to read, so a roll-up must now have a sixth of the rows instead of a third. At 1,400
events a minute that drops the hours: a replay takes 10% less and its blocks are 18% smaller, while three days by day in
Berlin take 0.19 ms instead of 0.14.

| zstd for pages, at 1,400 events a minute | Write, ns an event | Bytes an event | Read, µs a page |
|---|---|---|---|
| With Huffman coding | 9.3 | 1.40 | 12 to 17 |
| **Without, matches of 5 bytes** | 7.4 | 1.75 | 8 |
| Without, and skipping ahead (level -16) | 5.0 | 2.59 | 7 |

At 3 events a minute the first two write in 21.8 and 13.9 ns, and are the same size. A whole replay gains only 3 to 7%.

Not done: marks in the same pages as counts, which would halve the pages read for imported history. Busy days still cost
one block each.
