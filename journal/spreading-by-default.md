# Spreading by default

**Problem.** [Spreading by load](spreading-by-load.md) was off, because it had spread partitions needlessly, and had perhaps made a full cluster worse. So a cluster could not grow without an operator.

It was switched off again for 0.6.0. [Growing with no operator](growing-with-no-operator.md) has what followed.

## The questions

On 32 cores a spread partition carries about 2 million events/s, and then the cores run out. Three questions therefore need separate machines:

- Does the more cautious policy still spread in time at 4 to 6 million, and leave alone the partitions that only catch up?
- Do the disks now last through 20 minutes at 2 million?
- With nothing chosen by hand, which of the growth targets and the frozen-machine targets are met?

The targets name 24 machines and 6, so the runs use those, [as before](the-slowest-leader.md#how-it-was-measured). They are virtual EPYC machines of family 26, whose traffic passes tunnels that take about 0.8 of their four cores.
This time they were not chosen for little stolen time. **Hosts withheld 20 to 50% of some machine's time in nearly every run,** and up to 83% in single seconds. So one run proves little, and no change below was timed three times in turn.

## What changed

| What was wrong | Change | What it gained |
|---|---|---|
| One node with room, for one moment, allowed a rise | Three nodes in five must have room, now and over the last 5 s | In earlier logs, overloaded sixes had 20 to 70% with room, and 24 machines mostly over 70%. Six with one frozen spread nothing in three runs. |
| Senders that caught up after a fault looked like demand | For 30 s, an excess must last 15 times as long | Shown with a fake clock. A flood still spreads after 15 s while nodes keep failing. |
| Every needless rise on 24 machines was of a small partition, which counted twice for its full node | Such a *minor* partition counts once, and also waits after another's rise | In 4 of 10 runs with the whale one was still spread, but each of those runs had refused events for lack of credit. Before, 5 of 6 runs had spread one to three. |
| A flood got 15 logs. Their leaders were 54% busy with 155,000 events/s, against 65% with 333,000. | Refusals count 2.5 times, not 4 | 9 to 11 logs. The mean loop fell from about 51 to 46%, in one pair. |
| A rise between two waves of refusals gave 1.2 million events/s three logs. The second resize took 27 s. | The size follows the recent peak | Seven logs in the next run |
| Half of all gateways dismissed senders, which landed on leaders. A leader took that for futility, and rested. | In a large cluster only gateways over 70% dismiss any, and a full one never keeps its last few | The mean loop fell from 46 to 43%, in one pair |
| Balancing gave logs back to slow machines, which look idle | A busy log never moves to a leader that is 15% slower | Shown in a test |
| Stripes shared trios whatever their disks held | They avoid disks that would fill within a day, and sooner than most | Computed for 3, 5 and 7 stripes: the fullest machine takes 778, 467 and 500 thousand events/s, against 1,167, 700 and 500. **It was not enough** for the long run. |
| Balancing moved four retiring stripes, whose new leaders took 5 to 11 s to warm up. The backlog reached 1.7 GB. | They stay | Found in the last runs, and shown only in a test |

## Wrong guesses

- **That every partition should wait after any rise.** With Zipf at 6 million, each rise made the next wait, and six took 78 s. Now they take 17 to 20 s.
- **That a step's copies are slow for their round trips.** They take 0.35 s at the median, and over a second from a full leader. Asking for two chunks ahead changed nothing (`experiments/urgent_copies_ask_ahead.patch`).
- **That a stripe's new leader is slow because it compiles the rules.** That takes 0.4 ms. Handovers held up a round for 0.6 to 3.2 s at 4 and 5 million, but for under 0.3 s at 2 million. The cause was not found.
- **That leaders should leave slow machines more readily.** In a model, most already leave at a handicap of 1.5, and all at 2. A lower toll would add handovers, at that cost.
- **That the disks had 32 GB.** Only 24 are free.

## The gate

Surges were `--etcd --machines --surge 1500000` at the real thresholds, with kills, pauses, cuts and power cuts, on eight cores. Those are often too full to have room, so many surges spread nothing.
The check had to change: a surge now follows 30 s of calm, or it would seldom spread within the check's 20 s. A review found that this had dropped surges straight after a fault, so from seed 257 on only every other one waits.

| Seed | Nodes | Faults | Amid a rise | Events | Result |
|---|---|---|---|---|---|
| 251, TLS | 5 | 3 | None in time | | **Failed** `substance`, and no promise. Each surge spread just after the 20 s, since its partition counted as minor. One with half the load no longer does. |
| 252, TLS | 5 | 5 | 3 | 59 million | Passed |
| 253 | 6 | 5 | 1 | 82 million | Passed |
| 254 | 5 | 6 | 3 | 91 million | Passed |
| 256, TLS, the final policy | 5 | 8 | 3 | 95 million | Passed |
| 257, the same | 5 | 4 | 1 | | Passed |

Floods ran in pairs at once, each with five nodes on a 4-core machine. None spread anything, so the differences are noise. Every failure was of `quick refusals` ([bug 113](bugs/bug-113-late-refusals.md)).

| Seed | Violations by default | With spreading off |
|---|---|---|
| 238; 255, TLS | 53; 9 | 16; 3 |
| 238; 255, plain | None; none | 391; 80 |

The standard load on six nodes spread nothing, and had a freshness p99 of 257 ms. Tests' light traffic can't spread, however starved their nodes are: a log under 5.6 MiB a second is never charged enough.

## The final runs

All are of `5e5586ae` with the defaults, TLS and a replay. The whole load meets a cold cluster, and is measured after 50 s, or 60 s at 6 million. † marks a run without a score. Every other had every count right.

| Load | Target | Runs | |
|---|---|---|---|
| 4 million, half in one advertiser: freshness p99 | 0.5 s | 0.36, 1.25, 3.8 s | **Missed** |
| 6 million, Zipf, once | 0.5 s | Took 4.8 million†, by the nodes' counters | **Missed** |
| 4 million, Zipf, once | | 3.1 s. It was still catching up for 25 s, and then had 0.4 to 0.8 s in each second. | |
| 2.5 million more on one campaign: other partitions' worst 10 s | 1 s | 0.33, 0.33, 0.44 s | Met |
| The same: until it is fresh for good | 60 s | 14 s, 45 s, not in 70 s | **Missed** once |
| The same: until its first second under 0.5 s | | 14, 16, 20 s | |
| The pause of a resize, as the homes log it | 3 s | At most 0.31 s in 24 | Met |
| One of 24 machines frozen at 4 million: the worst second | 1.5 s | 1.9, 1.9, 47† s. For the largest advertiser 2.3, 2.5, 45† s. | **Missed** |
| The same: the worst 10 s from 10 s on | | 0.43, 0.58, 45† s | |
| One of six frozen at the peak: the worst second | 2 s | 4.3, 3.9, 3.5 s | **Missed** |
| The same: the worst 10 s from 10 s on | 0.6 s | 1.6, 1.6, 1.1 s | **Missed** |

In the whale's two slow runs, a partition of 333,000 events/s fell behind on one log, and was spread during the measurement. In the step's third run, one second had 0.60 s near the end.

**The third frozen run collapsed.** Its whale first got 5 logs, and 13 logs 15 s later. Retiring stripes were then moved, and it was 4 s behind before the freeze. It saved half of the load, and had not recovered when its time was up.
Its replay and some pending events were unfinished. Of about 1,000 differing groups that were listed, none had too many events. That fits the pending ones, but they were not traced one by one.

Zipf at 6 million had saved 5.7 million on the chosen machines. The earlier code was not run on these, so the machines and the code can't be told apart. Ten million on 48 machines was not run again.

### Twenty minutes at 2 million

This ran once, on `e133e347`'s policy with a patch that logs each second. Every count was right. **The target is missed.**

| Time | Freshness p99, by intervals of 40 s | Memory |
|---|---|---|
| The first 16 min 40 s | 228 to 387 ms | From 28 GiB, to between 46 and 49 in the last five minutes |
| The rest | 16 to 74 s | Up to 61 GiB |

Three disks of 24 GB filled within a minute, after 17 minutes of load, while two others still had 22 GB free. Their replicas then moved, and 1.6% of all events were refused.

### Runs while tuning

These had that patch too, and the first and third a profiler.

| Code | Load | Logs | Freshness p99 |
|---|---|---|---|
| All wait after a rise | Whale, 4 million | 15 and 2 | 543 ms |
| | Step | 13 | Others 395 ms; fresh for good after 49 s |
| | Zipf, 6 million | 24 | Saved 4.2 million† |
| Fewer logs | Whale | 10 and 2 | 5.8 s |
| With less dismissing | Whale | 9 | 1.06 s. Most seconds had 0.3 s, until a leader lost 63% of its time. |
| With copies that ask ahead instead | Whale | 11 and 2 | 0.6 to 5.0 s by interval† |
| With both | Whale | 10 | 670 ms |
| | Zipf, 5 million | 21 | Saved 4.45 million† |

Two more long runs were stopped: one had started late, and the other had got only three logs.

## Sizing

- 83,000 events/s for each such machine stayed under 0.4 s for 16 minutes, whatever the hosts withheld. At 146,000, pooled freshness was 0.33 to 0.52 s. At 167,000, one slow machine decides the run.
- A machine's disk fills by about 0.2 GB a minute for each 100,000 events/s of the logs that it holds. Their ids take about 1.2 GB more.

## What is left

1. **A step computes and then copies,** so a log of 333,000 events/s keeps its steps 50 to 90% occupied. The policy sees only their CPU time, and acts once credit is cut. Overlapping the two, or counting the backlog, should mend the whale's slow runs.
2. Repeat the frozen run, now that retiring stripes stay. Find out why its first rise was late and small; the partition had just changed leaders.
3. A replica leaves a disk only when that is full. It should leave while there is time.
4. A full leader on a slightly slower machine stays: [bug 401](bugs/bug-401-many-overloaded-partitions-spread-slowly.md).
5. A stripe's handover is slow under heavy load.
6. A spread partition's own leader is 75% busy, and about 94% shortly before a replay's switch. Adding up the stripes' counts takes 11%, and socket writes 9%.
