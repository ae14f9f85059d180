# Which loops stay in C

The project allows small native modules for measured hot spots. There were 4,697 lines, added one profile at a time, and
each had been judged against its own step. Nobody had asked what a kernel saves on a whole job.

## Method

`experiments/kernel_gains.py`, in `b0b64b73`, swaps one kernel at a time for the same
work in NumPy or Arrow, alternately, 11 times, and keeps the least CPU time of each. EPYC family 26, with other work on the
machine. A first run took medians of five, and the same code then varied from 58 to 105 ns, which hid everything.

The jobs are a step of 460,000 events, a fold in batches of 5,000, replays of busy and of quiet minutes, and reads of exact
counts. A step is about a tenth of the standard load's 5,400 ns for each event, so 3% of that job is 160 ns.

| Kernel | Job | With, ns | Without | Share of the whole job | |
|---|---|---|---|---|---|
| `order_by` | Step; busy, quiet replay | 510; 31.7, 50.5 | 521; 31.5, 50.7 | 0.2% | Removed |
| `plan_moves`, `move_values`, `move_texts` | Step | 540 | 516 | None | Removed |
| `renumber` | Step | 571 | 589 | 0.3% | Removed |
| `set_bits` | Step | 592 | 631 | 0.7% | Removed |
| `combine_runs` | Step; busy, quiet replay | 566; 34.6, 51.8 | 554; 33.8, 52.6 | 1.5% of a replay at most | Removed |
| `valid_clicks` | Fold; busy, quiet replay | 197; 35.7, 50.6 | 194; 36.1, 51.9 | 2.5% of a replay at most | Removed |
| `narrow` | Busy, quiet replay | 34.5, 52.0 | 35.6, 53.8 | 3.3% of a replay | Kept, narrowly |
| `Coder` | Step | 561 | 841 | 5% | Kept |
| `count_pairs` | Busy replay | 42.6 | 46.7 | 10% of a replay | Kept |
| `sum_words` | Quiet replay | 48.9 | 55.6 | 14% of a replay | Kept |
| `fill_buckets` | A read | 173,000 | 486,000 | 2.8 times | Kept |

The large kernels were measured against libraries when they were written, and were not measured again: decoding (289 ns
against 1,231) and the id table (171 against 484) in [counting](counting.md), and the page reader (48 against 34 million
events per CPU-second) in [replay speed](replay-speed.md).

`experiments/remaining_kernels.py` times the others alone, in ns for each event, as the least of 30 on a busy machine. The ranges
run from batches of 5,000 to batches of 500. The stand-ins take only well-formed values, so they are quicker than real ones
would be. The shares are worked out from these figures, and the jobs were not run with the stand-ins.

| Kernel | With | Without | With a list of 10,000, without | Where that is over 3% |
|---|---|---|---|---|
| Names | 6 to 8 | 11 to 25 | 53 to 429 | Any job with a long list, since Arrow builds its table again for each batch |
| Substrings | 14 to 15 | 53 to 74 | 768 to 7,270 | The same |
| Networks | 10 to 13 | 82 to 108 | 90 to 115 | The standard load, which folds each event three times |
| Click cap | 2 to 10 | 7 to 29 | | A replay, of 16 to 50 |
| Tally | 21 to 24 | 206 to 219 | | The standard load |
| Packing addresses | 17 to 19 | 79 to 104 | | An import's steps, of 630 |
| Packing ids | 5 to 7 | 81 to 131 | | An import's steps, of 630 |

The script's stand-in for packing ids takes 7 to 23 ns, but does not check that an id is a canonical UUID. The table has one that
does, also in NumPy. The kernel is one line, since the log's batches need the same function.

## The surprise

Scattering records into file order had measured 40 ns against 110 for gathering them ([archive layout](archive-layout.md)).
Here `ndarray.take` was no slower. The old figure also held page faults, which one allocation and keeping freed memory have
removed since, and that is the likely reason. A kernel can outlive the cause that it was written for.

## Two ways to add up, and one digest for each

The tally (a hash table that can be read at any moment) and `Sums` (one sort, no reads until the end) both remain. Neither
decides anything: `Counter.classify` says which count a record joins. With the tally alone, a replay of quiet minutes ran
at 5.1 to 5.6 million events per CPU-second against 13.0 to 13.8 ([replay speed](replay-speed.md)), and a sort can't serve live reads.

What was wrong is that only the tally was checked in production, by the digest of each closing. Amendments and replays went
through `Sums` unchecked but for the spot check's samples. Running them through both would have cost more than the sort saves.
`Sums` now keeps six wrapping sums of what goes in (records of each kind, their campaigns' numbers, their minutes), takes the
same sums of the rows that come out, and raises if they differ. It costs 0.4 to 1.5 ns a record, of 16 to 50 for a replay.
It can't see a campaign that was given the wrong number to begin with; the plain recount's samples can.

`repeats._fingerprints` also stays. It looks like a second identity, but only picks the suspects that `id_keys` then judges,
and saves printing every UUID.
