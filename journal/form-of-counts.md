# One form of counts for added types, sums and views

## The problem

Kestrel had four counts for each campaign and minute, and a type was one bit. Ad networks also sell conversions, bill each
impression at its auction price, and report by country. About 90 source files named impressions or clicks. The form had to:

- be carried by folds, blocks, compaction, runs, stripes and replays without their knowing what it means;
- merge by addition in any order, since stripes count apart;
- hold sums of values up to 10^15 millionths, and a view's limit of 10,000 keys;
- cost nothing where it isn't used, and leave 0.4.0's files as they are.

## The decision

A row stays `(advertiser, name, minute)` with four integers. Everything else is *more rows*, in *spaces*. A space is a
prefix before the advertiser that begins with `0xf8`, so its rows sort last and no reader meets them unless it asks.
`counting/spaces.py` defines them, `tallies.py` fills them, and `figures.py` turns them into what readers see.

| Part | The four integers |
|---|---|
| Basic | The four counts. Every name with any row has this one, if only with zeros. So whatever lists campaigns or changes needed no edit. |
| Counted | An added type's valid and invalid events |
| Summed | Valid events, invalid events, and two limbs of 17 bits |
| Rare | Missing values, and the third limb. Values under 17,179 never need it. |

A view is the same set of spaces under its own name, with the key as a JSON array in place of the campaign.

## The options

`experiments/forms_of_counts.py` counts one partition's minute of the standard load: 4 million events, with a sum and two
views of up to 300 keys. Times are nanoseconds of CPU for each event, in three runs on a machine that was overloaded.

| Form | Rows | Measures in memory | Block | Writing it | Merging four minutes |
|---|---|---|---|---|---|
| Spaces, nothing declared | 20,000 | 1 MB | 0.17 MB | 2 / 3 / 3 | 1 / 1 / 1 |
| One fixed vector for 16 types, nothing declared | 20,000 | 15 MB | 0.17 MB | 5 / 5 / 3 | 3 / 3 / 3 |
| **Spaces** | 1,400,867 | 45 MB | 12.9 MB | 124 / 159 / 156 | 394 / 295 / 201 |
| A vector of just the declared measures | 702,377 | 45 MB | 8.6 MB | 83 / 88 / 93 | 138 / 86 / 101 |
| One fixed vector for 16 types | 702,377 | 539 MB | 8.7 MB | 130 / 120 / 139 | 766 / 416 / 302 |

- **The fixed vector** makes every cluster pay.
- **The declared vector is the fastest,** by two to three times in merges, since it has half the keys. It lost because its
  width and the meaning of its columns change with each epoch and each added type. Every merge, block, run, stripe and
  cache would have to line columns up. With spaces, steps, compaction and the fast path's state did not change at all,
  and stripes, which were written at the same time, carried types, sums and views at the first try.
- **Arrow's `group_by` with decimals** needs no C. It took 1,051 to 1,216 ns just to group each batch, without adding the
  batches up. The tallies do all of it in 966 to 1,048. Arrow's cast also fails a whole batch on one odd value.
- **One 64-bit sum** overflows at the 9,224th event of the largest value. **A 128-bit sum** needs carries, so NumPy's
  `add` and the block reader would have to know which columns are sums. Limbs without carries hold 2^46 events.

### Types in the log

A batch stores types by name, in a frame of its own before the batch. Numbers would save a few bytes, but every reader of
the log would then need the settings, and a restore could renumber them. A batch without added types has no such frame.

### Overflow

A window with over 10,000 keys renames all its rows to the empty name, and any window that gets that name does the same.
This is associative, so stripes may overflow apart, or only in their sum. Only `Tally.collapse` does it.

Blocks are the hard case: a minute with 9,000 keys can get an amendment with 2,000 more, and roll-ups no longer show
minutes. Compaction could apply the rule, but readers would still meet unmerged blocks. An amendment could write negative
rows, but steps would have to read blocks. So the reader decides (`archive/overflow.py`). If the whole range has at most
10,000 keys, which the coarsest roll-ups show, no minute overflowed. Only otherwise does it count keys by the minute.

## What I got wrong

- **The order of clicks now matters.** The cap invalidates the same *number* of clicks in any order, and replays and live
  recounts relied on that. But *which* clicks it takes decides their sums and keys. Archives are now read in order where a
  cap meets a sum or a view. A live recount withholds those clicks, and measures them at its end (`subtotal.Unordered`).
- **An overflowed view went on growing** in the tallies of its types, while its answers were right. A test of memory found it.
- **After a restore, gateways rejected added types** until a duty had copied the settings from the log, which is just when
  senders empty their queues. I found it by trying a restore. The restore now does that before it opens the cluster.
- **Verification called right invoices wrong** where a summed minute had only invalid events: one side said "all missing",
  and the other "no sum". Three seeds of the model test passed, and at least 7 of the next 60 failed. Lines now compare by value.
- **A fifth field in `Tally`** broke the code that listed its fields, and **an empty backfill** failed on its last key.
- **A new last field of an array-like struct is not harmless,** although 0.4.0 skips it. Of two versions of an uninvoiced
  day the greater bytes stand, so after a rollback the longer, older one would have won. `archive/trimmed.py` leaves unused
  new fields out of books, listings and indexes. Messages and epochs still carry theirs at the default, which 0.4.0 ignores.
- **Views cost more than I guessed.** I expected parsing to dominate. But 2,000 advertisers with a few hundred keys make
  700,000 rows a minute in one partition, so most events miss the cache, and every sixth one makes a new row.

## Cost

Without declarations, decoding, folding and rendering take 5,847 instructions an event, against 5,809 in 0.4.0
(Cachegrind, 158,400 events in batches of 1,100).

| Change, each by itself | Before | After |
|---|---|---|
| Parse `extra` once for all fields | 1,414 to 1,446 ns | 966 to 1,048 |
| `Series.from_table` sorts numbers, not keys | 919 to 1,528 | 209 to 677 |
| `Series.merge` keeps its sorted runs | 455 to 544 | 201 to 394 |

The machine's load differed between those runs. The control, with nothing declared, took 118 to 122 ns and then 115 to 134.

`benchmarks/measures.py MODE --duration 60s --no-replay --history 0` offers the standard 400,000 events/s. The machine had a
load of 30 to 78 on 32 cores, so even the control fell behind in two of its three runs. **These figures are rough, and say
nothing about freshness.** Every count was right in every run, though the benchmark checks only the four counts.

| Saved events for each CPU-second | 3 nodes, before the changes above | 6 nodes | 6 nodes, with types rendered in C |
|---|---|---|---|
| Nothing declared | 122,890 | 107,057 | 59,776 |
| A sum | | 91,147 | 102,382 |
| A sum and two views | 44,591 | 61,793 | 43,015 |
| A view whose keys are nearly unique | | 96,039 | 78,586 |

So a sum seems to cost up to a fifth more. **With two views the cost was about three quarters more, against a target of a
quarter,** and no such run kept up with the load. The unique view doubled the cluster's memory, from 4.5 to 8.8 GB, at a
lateness of 10 s. What rendering in C gains by itself was lost in the noise. Repeat all of this on an idle machine.

`cost-of-views.md` has the later work on that cost.

## How it is checked

- `tests/measures/test_history.py` compares the readers, invoices and replay notes with a naive model in fractions, through duplicates,
  late events, replays, undos, compaction and new prices. `test_cluster.py` does so on real nodes, plain and spread, with a takeover and a restore.
- `tests/measures/test_simulated.py` holds every answer in the simulator to that model, through its faults, with rules and sums that
  change every few seconds. Seeds 0 to 67 passed: half on spread partitions, and half with a limit of six keys.
- `checks/history/measures.py` does so on real nodes under faults, with invoices.

**The history check found a wrong answer in its first run.** Spend keeps a campaign's further measures under numbers of their own, with the
campaign's name. An answer to a cursor listed those numbers too, after a takeover, midnight or new rates. Each came with zeros, and a JSON
reader keeps the last member of a name. So a pacer saw no spend at all, and would have gone on buying. The model test had never passed a cursor.

## The iPinYou bill

The log's prices add up to 8.73434 CNY. With each of its nine creatives as a campaign the invoice says 8.74: every line is right to the fen,
and the total is their sum. Rounding the total by itself would give 8.73, and so would handing the lost fen to one line. But then the lines
would not add up, or a line would depend on the others, and an adjustment of one campaign could move another's amount. The contract
rounds each line, as invoices usually do, so that stays. As one campaign, with its creatives in a view, the bill is 8.73. `checks/ipinyou.py` checks both.

## What remains

1. A view's live window is never sent as a `delta`, and its stream loads 15
   exact minutes at a time. Polls of a view bypass the cache, and the advertiser's page polls.
2. A gateway that is cut off or paused while a type is added rejects it until it hears from the metadata store.
3. A CSV file of rates has no columns for types.
   `kestrel export` starts its file anew for each type that it meets late. `checks/duckdb_recount.py` has no sums or views.

## A replay changed sums that nobody had named

A reader of the code found two ways, both of which would have moved bills under `of_sum`.

- `kestrel replay --sum click=cost --from 30d` merged its flag into the set in force, and sent the whole set. Minutes that had summed another field for
  impressions got today's. Refusing would have left no way to add one sum to such a history, so orders gained `edit_sums` and `edit_views`, which the flags now send.
- An overtaken replay of whole rules skipped the check of what had been activated since it was drafted. But such an order still inherits sums, so in a cluster that has any it is now checked too.

## A paused gateway rejected a new type

`--add-type` only noted a gateway that had not answered. A conversion that waited in that gateway's socket then got 422, which senders drop. A lease would let the gateway
refuse such events instead. But it would cost each gateway a read of etcd every few seconds, and while etcd is down a misspelt type would be retried for ever. So the command
fails instead, unless the gateway's machine refuses the connection, which shows that it has stopped. A firewall that rejects connections would pass for that.
