# Folds on cold caches

**Problem.** The leader's and the standby's folds cost 1,150 to 1,400 ns an event in a cluster, against a budget of 500. In a loop
they cost 2 × 190. A leader folds 20 entries a second, and other work empties its caches in between.

All figures are from a shared virtual machine of family 26, whose load average was 5 to 40. Variants therefore ran at the same time, or took
turns inside one process.

## Where it went

One entry of 3,300 events, after overwriting 64 MiB, in ns for each event:

| Ids | Unpacking and lz4 | Tally | Block lists | Hashing | Click cap | Python and NumPy, 200 calls |
|---|---|---|---|---|---|---|
| 185 | 80 | 55 | 35 | 25 | 12 | About 130 |

Two causes stood out, both in the ids.

- **Fresh huge pages.** This host takes back free huge pages, so a first touch costs 1.2 to 3.1 ns a byte, against 0.7 for small pages. The kernel's
  clearing was 2.8% of a node. A table's entries are only appended, and gain nothing from huge pages.
- **Two tables for each generation.** A generation begins in a small table, because the large one is in use until the last generation's run arrives. That
  first table filled up and was then searched for the rest of the minute. Skipping it took marking from 108 to 37 ns, although it is an eighth of the
  size. In a full table a fifth of the searches run into the next bucket, which is a mispredicted branch and then a miss that nothing had fetched.

## What was changed

| Change | Gain by itself |
|---|---|
| Fetch the next bucket too, in a crowded table | Marking with two tables: 108 to 95 ns |
| Leave the first table once the run has come, and move its ids over, four for each that arrives | Marking in generations 2 to 5, on reused memory: 78 to 90 ns became 41 to 59. With a million ids a minute, 136 to 202 became 58 to 87. |
| Small pages for entries | In the first two generations, on fresh memory and with the above: 220 and 177 ns became 148 and 117. The longest call went from 30 to 11 ms. |
| The standby lets 0.25 s of entries gather | 517 to 414 ns, switched every 2.3 s in a running cluster. The leaders, as a control, had 664 and 606. In a loop: 450 to 300. |

The price is paid by tables that grow from nothing and are then thrown away, as in an import's search for duplicates. There the host has not yet taken
the huge pages back, and moving ids hardly pays off. From 100,000 to 5 million ids, marking takes 48 to 153 ns, where it took 34 to 143.

A takeover is as quick as before. It begins after 0.5 s of silence, and the standby has caught up after 0.35 s at the latest. In a handover the standby
has at most 2 MiB of log to fold, which takes about 15 ms.

Three clusters at once, each with one partition of 66,000 events/s for 90 s, twice; ns for each event:

| | Before | The ids' changes | With the standby's too |
|---|---|---|---|
| Leader | 600; 629 | 525; 576 | 506; 556 |
| Standby | 556; 548 | 474; 457 | 427; 458 |
| Both | 1,156; 1,177 | 999; 1,033 | 933; 1,014 |

Nine nodes shared four cores there, so a standby was often interrupted within its row of entries, and gained little. Steps gain from the ids' changes too.

**The budget is missed**, by nearly two times. What is left is spread evenly, and most of it is instructions and mispredicted branches on a core that
is shared: even a standby with warm caches takes over 400 ns in a cluster.

## Tried and left

| Idea | Result |
|---|---|
| Fetch slots 12, 128 or 512 ids ahead instead of 32; all first; one at a time; twice | 86 to 143 ns, against 90 |
| Plain loads instead of prefetches; prefetches into L2 only | 113 and 202 ns, against 87 |
| Small pages for the slots too | 125 ns against 90 |
| In the tally, follow the probe path before fetching a cell; blocks of 32, 64 or 1,024 | 46 to 61 ns, against 45 |
| Search the runs' filters one run at a time; fetch less far ahead | 84 to 102 ns for 16 runs, against 80 |
| Groups of 2 or 4 MiB instead of 1 | 330 to 430 ns, against 240 to 340. The standby's gain comes from warm caches, and not from fewer calls. |
| Don't print IPv4 addresses when unpacking | 4 to 6 ns. One IPv6 address would need a second pass. |
| Fetch values ahead when packing | 183 to 201 ns, against 191 to 203 |

One native call for a whole entry could save at most the 130 ns of Python, on the leader only. It was not built: it would bypass the methods that
later versions of the definition override, so there would be two definitions.

**Wrong guesses.** I expected TLB misses, but 3,300 independent loads from 32 MiB of cold memory take only 14 ns each. I also blamed the prefetches, since
the samples fell on the first load after them. That was the next bucket.

## The fast path's own benchmark

`benchmarks/fast_path.py`, three versions at once, three times; ns for each event:

| | 0.1.0 | Before | Now |
|---|---|---|---|
| Decoding, and packing since 0.2.0 | 205; 239; 267 | 368; 440; 485 | 425; 443; 545 |
| Fold | 388; 442; 492 | 475; 625; 680 | 508; 543; 639 |

Decoding did not change between the last two, so its row shows the noise. Relative to it the fold is 13% cheaper, and **the whole is still about 0.66
of 0.1.0's**. Packing takes 150 to 200 ns and unpacking 60, which is most of the gap. [They make the log under a third of its size](packed-batches.md), and this
benchmark has no log.
