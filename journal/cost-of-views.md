# What sums and views cost

## The problem

With one sum and two views of a few hundred keys, the standard load took three quarters more CPU. The target is a quarter.

Three folds count each event: the leader's, the standby's and the step's. One partition's minute has 4 million events, and 700,000 keys
in the two views. So most searches miss the cache, and every sixth event makes a new row.

## What each stage adds

`experiments/cost_of_views.py`, on one core of an idle AMD EPYC. Nanoseconds of CPU for each event, in three runs.

| Stage | Nothing declared | A sum and two views, before | After |
|---|---|---|---|
| A fold | 28 / 28 / 28 | 825 / 790 / 748 | 378 / 374 / 387 |
| Closing a minute | 6 / 5 / 5 | 205 / 205 / 202 | 187 / 179 / 180 |
| Compacting four minutes | 3 / 2 / 2 | 183 / 178 / 179 | 131 / 130 / 131 |
| Counting and writing in a replay, busy minutes | 50 / 50 / 50 | 1,337 / 1,321 / 1,319 | 580 / 608 / 598 |
| The same, with a dozen events in a minute | 117 / 115 / 114 | 7,116 / 6,871 / 6,804 | 4,665 / 4,275 / 4,394 |
| A fold's memory for the minute | 2 MiB | 159 MiB | 108 MiB |

With nothing declared, a fold took 30 / 29 / 29 before, and the other stages what they take now.

| Change | Gain by itself |
|---|---|
| A view's summed impressions lie beside its basic counts, so one search finds both. The prefetch follows the slot with the key's hash, and not the first slot. | A fold, from 825 / 790 / 748 to 431 / 439 / 439, and a third of its memory |
| Short members, numbers and keys are read a vector at a time. | A fold, from 431 / 439 / 439 to 378 / 374 / 387 |
| Spaces are sorted one by one and chained. Where they must be merged, their keys are sorted, and not hashed. A view's pages hold 512 keys. | Closing and compaction as in the table, and the rest of the replays' gain. These were not timed apart. The larger pages make a block 11.1 MB, from 12.9. |

Only impressions get a second row. A dense array for each type would cost every key 32 bytes for conversions that one in a thousand has.

**A replay's task had no bound on its rows.** It was sized for one row from each record, and with a sum and two views a record in a quiet minute
makes six. Six million records would have taken about 10 GB, going by the size of a row. Records now count once for each row that they may make.

## On a cluster

After those changes it was about 30% without a replay, and 44% with one. [The third pass](#the-third-pass) has the present figures.

`benchmarks/measures.py MODE`, with six nodes and 400,000 events/s for 90 s. Two clusters ran at once, each on 16 of 32 virtual cores. The host withheld
4 to 5% of the CPU time in the runs without a replay (`--no-replay --history 0`), and 0.3% in those with one. Every event was saved, and every count was right.

| Mode | Saved events for each CPU-second | More CPU than the control | Freshness p99 | Peak memory |
|---|---|---|---|---|
| Nothing declared, no replay | 94,082 | | 267 ms | 5.3 GB |
| A sum and two views, no replay | 71,104; 72,746 | 32%; 29% | 463; 399 ms | 8.8; 8.8 GB |
| A view whose keys are nearly unique, no replay | 74,454 | 26% | 361 ms | 13.8 GB |
| Nothing declared, with the replay | 87,193 | | 239 ms | 8.1 GB |
| A sum and two views, with the replay | 60,525 | 44% | 651 ms | 13.3 GB |

Those figures leave out the replay's own CPU. It read 12.1 million events/s with nothing declared, and 0.44 million with the views, since its history is
quiet. With history, the read workers also took 0.42 cores in place of 0.07, and I have not found out why. Most rows are single runs.

An earlier attempt had the code from before these changes too. It had no replay, and four clusters ran at once, each on 8 of
32 virtual cores, and that was too few: the host withheld 4% of the CPU time, and even the control was seconds behind. **So these runs say nothing about
freshness,** and the ratios are rough. Every count was right.

| Mode | Saved events for each CPU-second | More CPU than the control | Saved a second | Peak memory |
|---|---|---|---|---|
| Nothing declared | 94,684; 93,893 | | 396,401; 393,399 | 5.6; 5.4 GB |
| A sum | 84,164 | 12% | 363,168 | 5.9 GB |
| A sum and two views, before | 52,584 | 79% | 254,279 | 9.2 GB |
| A sum and two views | 63,611; 75,465; 77,127 | 48%; 25%; 22% | 297,613; 362,828; 362,926 | 8.1; 9.0; 9.2 GB |
| A view whose keys are nearly unique | 74,775 | 26% | 363,226 | 13.5 GB |

## What I got wrong

- **I expected the folds to be nearly all of it.** With history and a replay, the largest single cost was Python's dictionary, in `Series.merge`.
  It hashed a million keys only to put one space after another. The first measurement had left the replay out.
- **Second rows of zeros vanish,** where a tally of their own had kept them. A backfill relied on both sides keeping the same rows, and its test failed.
- **Timings on a shared machine were useless.** The same fold took 470 to 980 ns, and fresh memory cost more than the work done in it.

## The second pass

**Without a replay the cost was now 21 to 24.5%. With a replay and its activation it was 26 to 33%, which missed the quarter.**

Three rounds of 90 s on an otherwise idle machine with 32 virtual cores. In each, the full load ran with and without declarations on 12 cores each, swapped between rounds, and `--sixth` with the replay on 4 each.
Audits of three advertisers passed in every run. The host withheld 9.7%, 1.2% and 0.2% of the CPU time.

| | Nothing declared | A sum and two views | More CPU |
|---|---|---|---|
| Events for each CPU-second, no replay | 89,682; 104,937; 109,415 | 72,036; 86,621; 88,370 | 24.5%; 21.1%; 23.8% |
| Freshness p99, ms | 619; 230; 225 | 1,323; 368; 295 | |
| Closed to exact, median ms | 795; 631; 677 | 2,612; 2,203; 2,117 | |
| Memory at the end, MiB | 5,027; 5,071; 4,860 | 7,135; 6,494; 6,496 | |
| Events for each CPU-second, a sixth with the replay | 70,569; 83,127; 84,371 | 53,125; 63,686; 66,719 | 33%; 31%; 26% |
| The replay's own, in millions | 6.6; 8.0; 8.4 | 0.54; 0.80; 0.80 | |

These runs flatter it a little. They hold one full closing in 90 s, and no compaction of blocks. From the stages' costs I expect three or four points more in a long run, which was not measured.

**The floor.** An event costs 9 µs without declarations, so a quarter is 2.3 µs. Each of three folds must parse 60 bytes (about 45 ns), make two keys (30) and miss the cache twice for each of two tallies (100).
A closing and two merges handle 0.35 rows an event at about 200 ns each time. That makes about 0.75 µs, or 8%. We pay 2.0 to 2.7. The rest is mostly page walks, and a Python object for each key.

| Change | Gain |
|---|---|
| A cell and its second row share one cache line; campaigns have second rows too; a member's name is compared with that in the event before; plain amounts skip the JSON reader | A fold, from 834 / 778 / 670 ns to 674 / 513 / 537, beside a control of 158 / 136 / 131, on a busy machine. Against unchanged code in a profile: searches 18% less, members 22%, amounts half. |
| Quiet history keeps its long tasks | Compaction after a switch, from 0.045 cores to 0.002 |
| Blocks follow the campaigns' rows | Read workers, from six times the control to twice |
| Huge pages for the tallies | None: 729 / 732 / 648 ns. Dropped. |
| Prefetching slots into the second-level cache, and cells for writing | Searches took a quarter longer. Dropped. |

`experiments/cost_of_views.py`, before and after, side by side on a busy machine. **Closing and compaction got no quicker;** a closing only takes less memory.

| Nanoseconds for each event | Before | After |
|---|---|---|
| A fold | 583 / 588 / 475 | 459 / 479 / 480 |
| Closing a minute | 189 / 201 / 189 | 212 / 213 / 214 |
| Compacting four minutes | 138 / 144 / 205 | 183 / 183 / 161 |
| A replay of busy minutes | 1,186 / 822 / 1,010 | 622 / 704 / 785 |
| A replay of quiet minutes | 7,313 / 7,128 / 6,059 | 1,459 / 1,481 / 1,342 |
| The same with nothing declared | 137 / 127 / 139 | 120 / 178 / 163 |
| A fold with nothing declared | 29 / 28 / 30 | 48 / 39 / 32 |

Cachegrind gives that last fold 295 instructions an event, from 283. Decoding, folding and rendering take about 5,800 in all.
A view of nearly unique keys takes 640 / 640 / 805 ns in a fold, about twice as much as without the shelf, and 836 / 745 / 1,074 in a closing.

### Other interfaces

One advertiser's month of 2 million events, with 30,000 keys in a view. These are single runs on a machine whose load varied by a factor of two, so only the large gains mean anything.

| | Before | After | Cause |
|---|---|---|---|
| The view's top, asked again | 340 ms | 37 ms | Finding overflows read every minute each time. Each block's numbers are now remembered. |
| Verifying the invoice | 14 s | 4 s | It recounted the views too. |
| Its evidence | 37 s | 26 s | Python handled each price. |
| `export --changes` | 89 s, 92 s | 53 s | Each page made objects of rows that it then left for the next. |
| `export` by minute | 31 s | 21 s | |

A live view is now rendered by the same native code as campaigns. That was not timed.

## The third pass

**With a replay and its activation, the standard load now costs 22 to 32% more. That still misses the quarter.**

Three rounds of 90 s at `92752a07`, on an otherwise idle machine with 32 virtual cores. Five clusters ran at once on separate cores: the full load on 11 and 12, and three sixths on 3 each.
That was too many. In the second round all fell behind, and three switches came after the measured time. The host withheld 0.05%, 0.4% and 0.14% of the CPU time. Every count and audit was right.

| | Nothing declared | A sum and two views | More CPU |
|---|---|---|---|
| Events for each CPU-second, the full load | 96,681; 87,482; 90,972 | 79,264; 66,753; 69,169 | 22%; 31%; 32% |
| Its freshness p99, ms | 566; 1,682; 395 | 468; 6,619; 684 | |
| Events for each CPU-second, a sixth | 85,736; 78,084; 81,074 | 65,064; 57,533; 65,398 | 32%; 36%; 24% |
| The same before this pass, against that control | | 63,167; 55,749; 60,532 | 36%; 40%; 34% |
| A sixth's closed to exact, median ms | 364; 625; 638 | 961; 1,209; 1,083 | |
| The same before this pass | | 1,462; 2,484; 2,340 | |

In the full load's third round the control took 4.39 cores. The views added 0.61 in nodes, 0.39 in steps, 0.22 in recounts, 0.09 in comparing blocks and 0.07 in reads.

| Change | Gain by itself |
|---|---|
| A recount's rows stay off the shelf. Tallies earn memory by the records that they add up, and rows that were loaded or taken over had lost that credit. | In a profile, shelving was 1.4 s of the 2.4 s that loading a minute took. In a closing it was 39 of 87 samples. |
| After a change of rules, a step recounts only the minutes of which its fold has counts, and stops counting those. | It saves a minute's recount if the change comes in a minute's last seconds. These runs end before that recount would have come. |
| Comparing blocks unpacks a page once, and not once for each key. | A sixth's audit lane, from 0.067 and 0.065 cores to 0.050 and 0.039, in the first and third rounds |
| A view's new cells have their windows fetched ahead. | Adding to both views, from 241 / 216 / 256 ns to 219 / 191 / 231. Without views it costs 1 or 2 ns. |
| A summed type's four measures are written in one native pass. | Not timed beside a control |

The last rows' figures, and those below, come from several builds in one process, which took each batch in turn. That repeats within a few nanoseconds even on a busy machine.

| Dropped | Result |
|---|---|
| Probing three slots without a branch, and counting known cells before new ones (`experiments/tally_in_two_loops.patch`) | 3 or 4 ns less for each view, but 3 to 10 more for campaigns. The cluster runs above had it. |
| The same without fetching the third slot's cache line | 6 to 17 ns more for each tally than the old loop |
| A dictionary of each batch's keys, so that each is spelt and hashed once | It saves 13 to 17 ns, and costs as much. |
| Blocks of 64 records | 5 to 9 ns more for each tally |
| Huge pages again; populating new mappings | Nothing; 2 to 4 ns |

**What I got wrong.**

- I rewrote the tally's loop before timing its parts, and only one of three ideas had any gain.
- That gain then vanished when I took out an attribute. GCC removes a call to a function that only prefetches, unless it is inlined.
- An activation recounts the open windows three times, and not twice: for the leader, the standby and the step. The design needs each of those folds.

## What remains

1. An activation makes about 1.8 further passes over a run's events, beside the three folds, at about 400 ns each. If sums and views stay the same, it could move only the events whose verdict changes.
   That needs copies of tallies and negative rows, under the click cap and with stripes. I expect it to save five to eight points.
2. A view's search misses the cache twice, for its slot and its cell. Numbering a view's keys, with an array for each window, would make that once.
3. A view's summed rows repeat all its keys. Storing them as four more columns would nearly halve closings, merges and replays. Closings are only about two points of these runs.
4. Merging four minutes still sorts Python objects. A run of 90 s has no such merge.
5. Answers, the feed and exports spend 10 to 25 µs on each row that has a sum.
6. Repeat the runs with only two clusters on the machine.
