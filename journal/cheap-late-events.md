# Cheap late events

**Problem.** Once senders are more than `lateness` behind, their events are late. A step of those took 15 to 20 times the CPU of a step of live ones, so a cluster that had fallen behind near its limit stayed behind.
This is step 4 of issue 74.

**Result.** Such a step now takes 1.2 to 1.8 times as much. **The row "fresh again after a stall" was not measured here:** see the end.

## Steps

`python -m benchmarks.late_steps` gives one partition 300,000 events/s, with four minutes of history and a dedup window of two, under the benchmark's rules. The late events are a minute old, and one in a hundred is a resend.
Each figure is of six steps and 3.15 million events. The versions ran in turn, three times, on cores that tests kept full, so only large differences in time mean anything.
**Every run of every version wrote the same files, byte for byte.**

| CPU, µs an event | None late | 1% | 10% | 100% |
|---|---|---|---|---|
| 0.7.0 | 1.1, 1.2, 1.2 | 3.3, 2.8, 3.0 | 7.8, 7.3, 7.3 | 16.5, 22.5, 21.4 |
| Before (`afcf050c`) | 1.0, 1.3, 1.2 | 2.6, 3.4, 3.3 | 6.6, 8.8, 7.7 | 18.3, 21.0, 19.5 |
| Asking the fold | 1.2, 1.4, 1.1 | 1.6, 1.7, 1.3 | 1.8, 1.9, 1.4 | 2.4, 2.5, 2.3 |
| And keeping caps | 1.0, 1.3, 1.1 | 1.4, 1.5, 1.3 | 1.7, 1.5, 1.4 | 1.9, 1.5, 1.9 |

The counts are for each step:

| | Filters probed | Keys probed, at 1%; 10%; 100% | Columns of earlier files read, at 1%; 10%; 100% |
|---|---|---|---|
| 0.7.0, and before | 620 | 0.59; 5.9; 58 million | 669; 1,582; 2,000 |
| Asking the fold | 0 | 0 | 275; 275; 275 |
| And keeping caps | 0 | 0 | 91; 45; 45 |

### Asking the fold

The design's reading was right: false hits made each step read nearly every row group. But at 100% the probes count too, since each key met 110 filters.

| Option | Verdict |
|---|---|
| Pass late keys through the runs' filters, and search the archive for those that pass | Not built. Real resends pass, and a stall makes many: one in a hundred would still read nearly every row group of its minute. |
| Read only the ids of a row group that has a false hit | Not built. It leaves the probes. |
| A filter of all that the worker archives | Not built. Every live event would pay for it. |
| **Take the fold's answer** | Chosen. Its tables and runs have each key with each of its minutes, and live events already rest on them. |

The fold is asked before it takes the step's records: once within the dedup window, and for the hits again within the same minute, which decides whether a window is amended.
The old search still runs for every row group that the fold can't vouch for:

- It knows all minutes from `dedup-window` before the first open one. An event that has just missed its window reaches one minute further, and that minute alone would have kept a sixth of the old cost at the default window.
  So the worker keeps dropped runs open for 2 to 10 minutes. A run vouches for the row groups of its own log, positions and minutes.
- It is not asked at all if the step is a repeat, takes up deferred records, may lack a broken stripe's events, or is near an absent file. Nor does it vouch for minutes from before a later salt.

**What it costs.** Two more runs stay open in each busy log's worker. By their format, at 300,000 events/s each has 30 to 60 MB of filters and 230 MB on disk, which `du` doesn't show. A backlog can make that ten.
A late event no longer reads recent archives' indexes, so it no longer finds one that is lost, nor waits for it.

### Keeping click caps

With the search gone, about a quarter of a step went to reading and judging the 360,000 earlier clicks of the late minute, to learn what each user had used of the cap. One late event in a hundred was enough for that. I had not expected it.
The worker now keeps the caps of up to four minutes that get 32 late clicks in a step. It drops them when a step doesn't follow on from the last, or the epochs or absences change, and keeps none under a plugin.
Reading them once for each minute is still in the table, spread over 10 s and not 60.

The same change sorts a step's keys once and not twice, finds the amended windows once, and copies no columns when most records are late. Those were not timed apart. In the profile at 100%, they took about 0.15 s off a step, and the caps 0.37 s.

### What is left

At 100%, in the profile, a step took 1.11 s against a live one's 0.64. Asking the fold had 0.15 s, of which a third reads runs' pages for the resends. Sorting and matching within the step had 0.06, the imports' filter 0.05, and the first reading of the caps 0.05.
Events that are suddenly more than two minutes late still take the old search, with the help described under [bug 1404](bugs/bug-1404-imports-slow-down.md).

### Checks

`tests/slowpath/full_search.py` judges every step's late records again by the archive alone, and compares duplicates, amended windows and counts. It runs in every seed of the simulator, and in two seeded tests of their own.
I planted five mistakes in the conditions above. The seeded tests found three, and the other two (deferred records, and a replay's switch) now have tests that find them.

## A gateway's turn

Each request with a pending event had its own passes over arrays, its own signed receipt, and its own call to write. Writing a receipt of format 2 had also become quadratic in its logs.
Now requests with only saved and pending events are answered together. Those with the same logs share a receipt, and equal answers are made once.

`benchmarks/late_answers.py` times a turn of 100 requests with 33 events each, in µs, up to the bytes to write. The versions ran in turn on the same busy cores, and gave the same answers.

| Logs | Late | 0.7.0 | Now |
|---|---|---|---|
| 6 | 0% | 32, 31, 35 | 33, 32, 24 |
| 6 | 1% | 776, 749, 923 | 421, 449, 265 |
| 6 | 10% | 2,359, 2,320, 2,409 | 1,022, 1,259, 768 |
| 6 | 100% | 2,206, 2,637, 2,465 | **250, 288, 167** |
| 40 | 1% | 1,025, 961, 1,085 | 861, 806, 614 |
| 40 | 10% | 3,038, 3,166, 2,209 | 2,473, 2,151, 1,590 |
| 40 | 100% | 4,793, 3,872, 2,336 | 4,350, 2,548, 4,064 |

**With 40 logs there is no gain at 100%,** since every request then meets other logs. One receipt for the whole turn would cure that. I rejected it, because a sender would then wait for logs that have none of its events, and be told of their losses.

## A node's loop

Admitting, folding and answering entries of 2,100 events, in ns an event, in two runs on the busy cores. Nothing here was changed.

| | No backlog | Over 192 MiB unarchived | Refusing late events |
|---|---|---|---|
| None late | 297, 262 | | |
| 1% late | 363, 295 | 653, 599 | 1,230, 893 |
| Half late | 722, 426 | 857, 625 | 794, 724 |
| All late | 298, 379 | | 228, 254 |

So an entry of only late events costs the loop about what a live one does. Mixed entries are dearer in a backlog, where their late events are weighed field by field, and when those are refused, since the part is then decoded twice and packed again.

## The stall

`python -m benchmarks.capacity RATE --tls --stall` stops all nodes for 15 s across a closing, and says when they are fresh again. I had no cores of my own, and ran it twice on cores that tests kept full. Neither run says anything about speed.

| Events/s | Generator late, p99 | Result |
|---|---|---|
| 30,000 | 1.3 s | Stale before the stall. It never caught up, so two million events were not sent, and it has no score. |
| 5,000 | 16 s | Over a minute behind, so most events were late. All 950,004 were counted right. |
