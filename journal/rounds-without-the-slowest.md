# Rounds that don't wait for the slowest stripe

**Problem.** A round asked every stripe, and logged nothing until all had answered. So one slow or dead leader hid the events of all other stripes, and a round took the worst time of any stripe.
A home's loop was also 75 to 94% busy on 24 machines, and it is the one part of a partition that more machines can't help.

## Going on without a stripe

A `Gathered` record could already hold an empty stretch, so no format changed, and 0.6.0 reads these records.

| Option | Verdict |
|---|---|
| Give up the slow stripe's question, and ask again in the next round | Rejected on paper. A stripe that always takes longer than a round would never be gathered. |
| A record for each answer | Rejected on paper. Each costs a commit and a load of the counts on three replicas, and stripes' counts have mostly the same rows. |
| Wait a fixed 0.12 s | Rejected on paper. Across regions every remote stripe would be late, and would then wait for a second commit. |
| **Keep the question open. Wait 0.12 s, or three times as long as the quickest stripe took.** | Kept. Ordinary rounds are as before, in one zone or across regions. |

- A late answer is logged only if a new question would have the same rules, barrier and position. Otherwise it is dropped, and the stripe is asked again.
- `as_of` is the oldest question that each stripe has answered in full, and a confirmed read waits for the same. So P4 needs no new argument.
- A barrier stops the quick stripes until the slowest has reached it. So it begins only once those that are slow at that moment have answered. Waiting for a moment with no slow stripe could last for ever.
- After 5 s of silence, rounds wait as before. Steps can't end without that stripe, so the list of rounds in each checkpoint would grow without bound.

**What it gains by itself,** in the simulator: with one of three stripes 2.5 s late, the others' events are counted within 0.7 s, where they waited for it before. It was not timed on real nodes.
**It can't improve p99 while a stripe is slow,** since that stripe has over 1% of the events. That takes a [handover](lost-time.md).

**Reads with `after` were left as they are.** They could be answered at once from the partial round, and not be marked stale. But a reader that has been told `saved` and passes a cursor would then miss its own event with no warning.
They still wait, and get the stale answer sooner or later, which now has the other stripes' events.

[Bug 461](bugs/bug-461-reads-wait-during-resizes.md) stays open. There the *home* is starved, and every round is slow.

## What a stripe costs its home

A home's loop was sampled by its CPU clock, with six stripes and 115,000 events/s in the partition. Rounds took 3.0% of a core, of which **adding up the counts took 2.6%.** Questions, answers and timers together took 0.4%.
I had expected the tasks and timers of each question to matter, and they don't.

Adding up eight stripes' counts, in one process on a busy machine, in ms:

| Rows from each stripe | In all | Unpacking | Adding | Packing the sum | With LZ4, at twice the bytes | Uncompressed, at four to six times the bytes |
|---|---|---|---|---|---|---|
| 330 | 3.5 | 1.3 | 0.9 | 0.7 | 2.2 | 2.0 |
| 3,800 | 10.0 | 2.4 | 4.4 | 2.6 | 8.5 | 7.9 |

So a busy stripe costs its home 1.2 ms a round, or 1.2% of its loop. That matches the 11% that nine stripes took on 24 machines.

| Option | Verdict |
|---|---|
| Cheaper compression | Saves only 15 to 20% where it matters |
| Log the stripes' counts without adding them | Rejected on paper. All three replicas would add every row twice. |
| A thread | Rejected on paper. Tallies of this size keep the interpreter's lock. |
| **A worker, for counts over 128 KiB** | Kept. The loop only copies the bytes. If the worker is late, the loop adds them up itself, so no round depends on it. |

With the worker forced on for the sampled load, rounds took **0.9% of the home's loop in place of 3.0%,** and the worker 2.8% of a core. That is one run each, on a crowded machine, so the effect on freshness is not known.
The rest of a home's loop goes to gateways' messages, fetches and its share of other logs.
