# Bug 392: under load, a resize pauses impressions for over 3 s

## How it shows

With `benchmarks/stripes.py`, the longest pause was 3.6 s at 600,000 events/s. It was 19 s for a partition that was already overloaded. Both are [single runs](../stripes.md#measurements), and the counts were right.

## Cause

From `Drained` to `Opened`, no log takes impressions. Three things made that long.

1. **The pause's step was as long as the one before it allowed.** One hurried step came before `Drained`, and all that arrived meanwhile was left for the pause.
   For an overloaded home that was seconds of events, and the new stripes then had to read them.
2. **A home that took its stripes' place built a new fold,** from all their runs and their last minute's archives, while nobody could save or read.
3. **Each move waited for a timer:** 0.1 s for the next round and for the step, 50 ms for each wait, and 20 ms for the new stripes' next question.

## Fix

The first part has since been [replaced](../resizing-without-a-step.md) by the design that the table below rejects last.

1. Steps follow each other without a rest, each for the events of the last (`stripes/draining.py`). The new logs load one step's ids during the next. When steps
   stop getting shorter, the old logs are drained. If they stay above 1.5 s, the partition first *brakes*: it saves at half the steps' speed, and refuses the rest, for as long as that makes them shorter.
   Stripes hear their allowance in each round. No drain begins within 2 s of a closing.
2. The home's leader loads the stripes' ids beforehand, into a fold of its own, and hands them to the live fold just before `Opened` (`stripes/inheriting.py`).
   So the pause doesn't depend on how many ids are remembered. Its standby still builds a new fold, which nobody waits for.
3. Events that only met the pause get `Retry-After: 0`. With 1, the client waited longer than the pause had lasted. `Partition.until` is woken by the entry that it waits for, and a home holds a planned stripe's question until it has news.

| Rejected | Why |
|---|---|
| A fixed limit of 64 MiB for the pause's step | Built first. On a machine with three times as much work as cores, that step took 2.3 s. Time is the better measure. |
| A number of bytes for each step, in place of a rate | Built second. A slow step used them up at once, and the brake itself then stopped all events for 4 s. |
| Telling stripes only whether to refuse | Built first. They heard it a round late, and in the simulator an overloaded stripe's backlog fell too slowly. |
| No step in the pause: new stripes follow the old logs' tails, and the old stripes retire after `Opened` | The timeline would hold two layouts at once, for steps, rounds, receipts and losses. The overloaded leader would also decode its tail for every new stripe. Reasoned, not built. |

## Measurements

`benchmarks/resizing.py` on 9 nodes with one partition, on a quiet machine. The pause is the longest time in which none of ten probes was saved. Every count was right in the three runs after the fix.

| Offered a second | Logs | Before, one run | After, three runs |
|---|---|---|---|
| 500,000, on 14 cores | 1 to 6 | 4.62 s | 0.49, 0.44, 0.50 s |
| | 6 to 1 | 6.04 s | 0.61, 0.51, 0.56 s |
| 1.4 million, on 18 cores, overloaded for 10 s | 1 to 8 | 15.49 s | 0.81, 1.16, 0.86 s |

The host took 49 CPU-seconds from the run before, and 12, 0.4 and 0.6 from those after. The whole command took 18, 14 and 49 s before, and about 6, 4 and 17 s after. The changes were not timed one by one.
These runs remembered under a minute of ids. The pause does no work for older ids, but that has not been timed with 17 minutes of them. They also came before the brake's threshold rose to 1.5 s
([bug 401](bug-401-many-overloaded-partitions-spread-slowly.md)), so a pause can now be longer where steps are slow.

On 24 machines with 4 million events/s, half in one advertiser, and partitions that spread by load. These are single runs, and the times are the leaders' own, from `Drained` to `Opened`.

| The partition | Logs | Events in the pause's step | Time |
|---|---|---|---|
| Overloaded | 1 to 6 | 161,000 | 0.47 s |
| Overloaded | 1 to 14 | 148,000 | 0.30 s |
| Four others, which kept up | 1 to 2 or 3 | 70,000 to 297,000 | 0.20 to 0.31 s |

The wait *before* the pause was then the limit. It was 32 s while [every new stripe read every file](../warming-stripes.md). After that was mended, it was still 26 to 48 s: the overloaded home saved 250 MB a second, its steps
archived 96, and the brake began only once the stripes were warm. It now begins as soon as a planned resize finds a backlog of two steps. That made the wait 14 s,
with a pause of 0.44 s, in one run.

## Tests

`tests/simulator/test_resize_pause.py` charges each step for its events, at a small scale. `benchmarks/resizing.py` measures the pause as a sender sees it.
