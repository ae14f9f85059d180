# Resizing without a step in the pause

## The problem

A resize used to archive all that the old logs held before the new ones opened. To keep that pause short, the partition first *braked*: it refused events until its steps were short
([bug 392](bugs/bug-392-resize-pauses-too-long.md)). On 24 machines that refused millions of events, also of partitions that kept up, and an overloaded partition took 10 to 50 s to spread.

## The choice

New stripes get the unarchived ids from the old logs, and open at once. The old logs retire afterwards. `docs/stripes.md` has the protocol.

This design had been rejected by reasoning, for two costs. Both turned out to be small.

| The fear | What made it small |
|---|---|
| The timeline holds two layouts at once, for steps, rounds, receipts and losses. | No step crosses the end of an era, so each step still sees one layout. Retiring stripes stay in the rounds, so losses and receipts need no second path. A list of eras cost no more than one. |
| The overloaded leader decodes its tail for every new stripe. | The home cuts the tail at positions that all stripes share. One replica decodes each piece, and sends 21 bytes for each id. |

Three rules are new. `tests/simulator/test_retiring.py` has a script and a planted bug for each.

1. A retiring stripe's log is kept until the metadata store has witnessed its last step. Any new fold may need it.
2. An on-time copy of a late event is `pending` until that event is counted, even if an earlier log has it. So keys from a tail carry a mark for closed minutes.
3. If a log loses events, the stripes that took their ids would call the resends duplicates. So open successors break with it, and planned ones build new folds.

| Rejected | Why |
|---|---|
| No step in a return to one log either | A home's fold would need its stripes' logs, and their steps need a home with a fold. A lost log could then stop the partition for good. A partition that returns has little load, so its step is short. |
| Ids from the old logs' folds | Their keys mix in the advertiser, so they can't be divided by share. |
| The second resize waits for the first one's archiving | That takes 10 s or more after an overload, which is just when the first size is likely to be wrong. |

These were reasoned, not built.

## Gateways

Batches that were on their way to an old log came back refused: 1.4% of all events in a run of 50 s with three resizes, at 300,000 events/s. Now the gateway cuts them by the new shares, and sends them on.
Later batches wait until those have come back, since a connection's requests must keep their order.

## Measurements

`benchmarks/resizing.py`, with one partition. Every count was right in every run. The pause is the longest time in which none of ten probes was saved.

**Overloaded.** 14 nodes on a quiet machine with 32 cores, three runs of each in turn. The load steps from 200,000 to 2.1 million events/s, about 3.5 times what one log takes.

```sh
python benchmarks/resizing.py --over 5@18 --over 10@26 --nodes 14 --rate 200000 --step 1900000 --step-at 2s --warm-up 5s \
  --batch 500 --senders 300 --streams 100 --queries 5 --give-up 5s --duration 25s
```

| | With the brake | Without |
|---|---|---|
| The command for 1 to 5 logs | 21.1, 21.7, 21.3 s | 6.4, 6.5, 5.8 s |
| Of that, `Planned` to `Opened` | | 4.8, 4.5, 4.3 s |
| Its pause | 0.75, 1.19, 1.17 s | 0.21, 0.18, 0.22 s |
| 5 to 10 logs, 6 s later: `Planned` to `Opened` | The load had ended | 12.8, 10.5, 5.7 s |
| Its pause | | 0.37, 0.15, 0.20 s |
| Saved a second, in millions | 0.40, 0.52, 0.53 | 1.46, 1.53, 1.63 |
| Stolen CPU-seconds | 126, 1, 2 | 38, 0, 6 |

The aim was 3 s, and it was missed. The first resize met 0.8 GB of unarchived log, and the second about 30 million ids. The changes in the next section came after these runs.

Three later runs had 6 nodes on 9 saturated cores, and a step from 100,000 to 1.3 million events/s. Holders could not yet decline pieces. From `Planned` to `Opened` took 5.4, 4.0 and 9.8 s, with pauses
of 0.59, 0.21 and 0.47 s. The `ids` worker's low priority may be the cause.

**Keeping up.** Single runs on 6 to 9 cores of a busy machine, at 250,000 to 300,000 events/s.

| Logs | Pause | Refused |
|---|---|---|
| 1 to 4, 4 to 6 | 0.11, 0.15 s | None |
| 1 to 2, 2 to 3, 3 to 1 | 0.11, 0.16, 0.42 s | None |
| 1 to 4, 4 to 6, 6 to 1 | 0.09, 0.12, 0.66 s | 0.09%, probably in the last resize |

In the second run, growing took 1.9 and 1.7 s from `Planned` to `Opened`.

## Where the time went

Apart from the counts that are given, none of these changes was timed by itself.

| Cause | How it showed | Change |
|---|---|---|
| A new log waited 1 s for a leader that it never had. | The simulator | Its first replica campaigns at once. |
| A standby's fold was ready just before its leader's, so the leader handed over as it opened. | In the simulator, three of four first steps lacked their keys. | The standby lets the leader open first, and keeps the keys too. |
| Tails were archived while the files before them were loaded. | Two of three first resizes above, for 2 s each | Tails come first, in the same load. |
| Followers divided the backlog on their loops, at 240 ns an event. | A profile | A worker does it, in slices: 160 to 200 ns. Only the last pieces stay on the loop. |
| A node's first worker takes about 0.8 s to start. | The first job on 24 machines | It starts when a log falls two steps behind. |
| Each follower got half of the pieces. | On 24 machines one took 170 ms for a piece, and the other 25. The resize took 12 s. | A holder that is behind declines. In the simulator, the slow one then does 5 of 80 pieces in place of 34. |
| A new stripe's first step fetched its home's archives whole, probably for false hits of late events. | It took 12 to 18 s on 24 machines, with an idle worker. | A step reads a few row groups in parts. |
| A home added its own backlog to its stripes'. | It read 1.2 to 1.5 GB, and refuses late clicks from 1 GB on. | It takes the largest era's. |
| A return to one log chased the archive's end, which moved every second. | One took a minute in the history check. The cause is inferred. | It loads once, and then goes on with the steps. |

## What the checks found

- With old eras that retire slowly, and stripes' disks that go back too, the simulator found [bug 402](bugs/bug-402-stripe-resumes-a-forgotten-step.md). Twelve other seeds of those 200 stopped failing once the oracle no longer
  took archived events for lost, and the story ended the step under way. So only `tests/simulator/test_finished_parts.py` covers a stripe that loses events just after finishing its part.
- A poll that only a replica had let pass could get an age from the leader, and so look confirmed. On a spread partition it then lacked saved events, though none from before its `as_of`.
- The simulator's log accepted positions inside an entry, and the real one raises. That hid a wait without end after a loss in a retiring stripe. Reading the real log found it, and the simulator's now raises too.

## What is left

1. **Time the overloaded resize again,** and the first step, with the changes above.
2. **A first spread still copies all runs** to each node that folds a stripe. See [giving new stripes their ids](warming-stripes.md).
3. A new stripe fetches its home's indexes whole, for the minutes near its late events: 2.25 bytes for each id. It could do that while the old era is archived.
4. Eras are archived in turn, so new stripes' workers idle meanwhile. That was 12 s on 24 machines.
5. A return to one log waits for as long as the stripes' steps fall behind, and so does an epoch with its own `identity`.
