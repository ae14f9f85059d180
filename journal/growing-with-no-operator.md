# Growing with no operator

**Problem.** [Spreading by load](spreading-by-default.md) had been switched off again, so one large advertiser needed an operator. Since then, leaders [hand over when they lose time](lost-time.md), and the two controls had never run together.
The manual also gave two different numbers of partitions.

## The decisions

| Question | Choice | Why |
|---|---|---|
| When does an upgraded cluster begin? | Once the upgrade is finished, unless `KESTREL_SPREAD_ABOVE` is set | Before that, a coordinator of 0.6.0 would gather whatever a new one had spread. |
| How many partitions? | The cluster's own choice, and the deploy file sets none | Spreading makes up for too few. Nothing makes up for too many. |
| May a new cluster spread at once? | Yes | A new coordinator waits 15 times as long, since it usually follows a fault. The first one doesn't, and in the first run below it lost 15 s. |
| Does a slow node have room? | No | A node that is stopped in slices uses little CPU time, and looked idle. |
| Can crowding spread a small log? | No, as before, and now tested | A log is charged at most a core for 16 MiB a second, and is weighted only from 0.35 cores. |

## Handovers and spreading: a wrong guess

Both answer the same symptom, a leader that refuses events. I first gave handovers the right of way. A slow leader's refusals did not count, each new term had 5 s to settle, and for 8 s after a handover an excess had to last 15 times as long.

On a host that withheld much time, **a surge was then spread only after 25 s.** Its log was handed on three times in 11 s, because whoever leads it loses the most time. Each handover began the wait again.

Now a handover for lost time doesn't restart the settling, refusals always count, and a slow leader or a recent handover makes the wait only 4 times as long. With a fake clock, a log that is handed on every 2 s is spread within 6 s,
and 28 handovers with 6 s of catching up after each spread nothing.

## Runs

`python -m benchmarks.surge` on 32-core EPYC virtual machines, under TLS, from six partitions, with the current generator on the same cores. There was no replay, and no events for closed windows. Each is one run.
"Withheld" is what the host took, in CPU-seconds. † marks a run without a score, since events were still unanswered 12 s after its end.

| Load | Nodes | Code | Decided after | Opened after | Saved, million/s | Freshness p99 | Withheld |
|---|---|---|---|---|---|---|---|
| 1.6 million, half in one advertiser | 12 | A new cluster still waits | 16 s, 4 logs | 6 s more | 1.40† | 13 to 22 s. Loops were 75 to 91% busy. | 36 |
| 400,000, and 800,000 more on one campaign | 12 | The same | 6.5 s, 4 logs | 5 s more | 1.10 in the mean; 0.16% refused | 0.39 s. That advertiser's worst 10 s had 0.76 s, and its last were still over 0.5 s. | 0 |
| 1.6 million, half in one advertiser | 16 | Handovers first | | | 0.56† | Void: the generator was 38 s late | 1,068 |
| 400,000, and 1.2 million more | 16 | The same | 25 s, 5 logs | 6 s more | 0.92† | 4 to 15 s, and the generator was 12 s late | 554 |
| 1.6 million, half in one advertiser | 16 | **Final** | Within the warm-up, 4 logs | 10 s more | 1.15† | 19 to 39 s. The generator was 20 s late, and a tenth of the cores idle. | 415 |
| 400,000, and 1.2 million more | 16 | **Final** | 2.4 s, 5 logs | 2.8 s more | 1.31 in the mean, of 1.48 | Rose from 0.6 to 4.4 s over 50 s. The generator was 1.4 s late. | 92 |
| 200,000, and a million more, on 16 cores in plain HTTP | 10 | **Final** | 13 s, 4 logs | 12 s more | All, after 5.7% were refused | **Fresh after 27 s.** Other partitions' worst 10 s had 0.56 s. | Not known |

**The target of 1.6 million within 0.5 s is missed, and no quiet host ran the final code.** The generator alone takes nine of the 32 cores. The surge's 30 s were met in one of three runs that were not void, at a smaller size.
Why freshness kept worsening after the quick resize of the second final run was not traced.

In the last run the log used 0.55 to 0.66 cores for 12 s, and refused about 1%. It was spread only when it began to refuse a fifth, and by then had 13 million more ids to hand on.
Counting a small but lasting share of refusals as an excess should save both delays. That was not tried.

**Resizing a log that barely keeps up** ([bug 401](bugs/bug-401-many-overloaded-partitions-spread-slowly.md)) paused it for 0.26 and 0.19 s, and 0.06% of events were refused. That is one run of `benchmarks/resizing.py`, at 800,000 events/s
on five nodes and eight cores, from 1 log to 2 and then 4. The new logs took 11 and 17 s to open. So what is slow is loading the ids, and not the pause.

600,000 events/s with half in one advertiser, on eight nodes and 16 cores in plain HTTP, rightly spread nothing. Its largest log used 0.3 to 0.5 cores, and p99 was 0.21 s.

## The gate

`checks.history --etcd --machines --surge`, with kills, power cuts and nodes that are stopped in slices. These ran before the change to handovers above.

| Seed | Policy | Surge, events/s | Faults | Amid a rise | Result |
|---|---|---|---|---|---|
| 1531, on 8 cores | By load | 1.5 million | 2 | None | Stopped by hand, since nothing was spread. Those cores had no room to spare. |
| 1532 | Above 25,000 | 150,000 | 5 | 5 | Passed |
| 1533 | Above 12,000 | 70,000 | 4 | 4 | Passed |
| 1534, on 16 cores | By load | 1.5 million | 3 | 2 | Passed. Why the third surge spread nothing is not known. |

`checks/release` with seed 1, which had shown [bug 1284](bugs/bug-1284-stale-answers-amid-resizes.md), then held all 39 promises on the final code, through an upgrade and 34 faults and restarts. It sets a fixed threshold.

## From 3 machines to 12 and back

`python -m checks.growing` uses only the manual's commands. It ran twice on a crowded machine, so the loads were light, and a fixed threshold stood in for the CPU time. Every count was right.

| Events/s | The largest partition's logs | Growing took | Shrinking took | The longest wait of any event | Of which the generator's own delay, at most |
|---|---|---|---|---|---|
| 20,000 | 3, then 9 | 13 s | 50 s | 1.9 s | 1.7 s |
| 60,000 | 3, then 10 | 18 s | 55 s | 1.4 s | 1.2 s |

A partition keeps its logs when machines are removed, until its load allows fewer.

## The next limits

1. **New logs take 3 to 17 s to open,** the longer the later the decision comes, and senders must then catch up. So 10 s from a surge to fresh answers needs an earlier decision.
2. **Nodes' loops fill before the cores do.** At 1.4 million on twelve nodes, a third of the cores was idle. More logs don't help then, and only more nodes do.
3. **30 million events/s, on paper.** At 250,000 for each log that is 120 logs, and at 40% leaders 300 nodes. One advertiser with half of it needs 60 of the 64 stripes that a home may have.
   Adding up their counts would take 72 ms a round, so rounds would slow to five a second unless stripes add up each other's counts in a tree. Its 300,000 clicks a second would fill the home's core.
   And each leader would get 6,000 messages a second from 300 gateways, which at 70 µs is 40% of its loop. So it needs that tree, clicks deduplicated on stripes, and one message for each machine.
