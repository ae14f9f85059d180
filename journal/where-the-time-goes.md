# Where the time goes, at full size

## The questions

No run of 0.7.0 has had more than 32 cores and one disk, where a request waits for eight leaders at most. Only separate machines can answer these:

1. At 4 and 6 million events/s on 24 machines, how long do half, nine tenths and all of a request's logs take, and why is the last one last?
2. Do handovers for lost time and spreading by load, which were built on one machine, help where hosts really withhold time?
3. Is a closing still felt when each machine has a disk of its own?

## Method

`python -m benchmarks.machines`, with `profile = true` and `report --where`: 24 machines of four virtual cores and two nodes each, TLS, a replay, 2,000 streams, and 0.6.0's generator on 12 more machines.
The whole load meets a cold cluster, and 60 s are measured from 60 s later. They hold the closing of a full minute. Half of the events are one advertiser's.

The machines were taken as they came: EPYC family 25, on hosts that withheld up to 52% of a machine's time. An idle round trip took 1 to 4 ms, and a sync of 512 KiB 0.4 to 1.0 ms. A fixed loop took 0.24 to 0.62 s, by machine.
Their traffic passes tunnels, which take about 0.6 of each machine's cores. Most earlier runs on 24 machines had family 26, so don't compare with those.

Each gateway times every log's answer in one turn of four. Each node times a sample of its batches, and samples its stack. The kernel's clocks are read each second. That costs the nodes a few percent.

The job never ends, so its unit is a *turn*: the requests that a gateway sends on together. A turn's parts go to all logs at once, and a request is answered when its last log is.
A sender has one request in flight and four due each second. **So the load is carried only while the last log's mean stays under about 190 ms.** Beyond that, a queue grows in the senders, and freshness is that queue.

## The first table

The code is `d1aea9c2`. The runs with 16 partitions had the default for 48 nodes by mistake. The target's cluster was created for the standard load, and has six.

| | The limit | 4 million, 16 partitions | 2 million, 16 partitions | 2 million, 6 partitions |
|---|---|---|---|---|
| Saved, million/s | 9 to 10 | **1.83** | 1.98 | 2.00 |
| Freshness, typical; slowest 1% | 7 ms | No score | 5.2; 12.6 s | No score; about 15 s |
| Acknowledgement, typical; slowest 1% | 7 ms | 20; 22 s | 5.2; 12.6 s | 11.7; 15.2 s |
| Kestrel's CPU, µs an event | 1.6 | 22.6 | 19.8 | 16.3 |
| **A turn's logs had answered,** mean; slowest 1%, in ms | | | | |
| Half | 5 | 79; 189 | 57; 127 | 66; 130 |
| 90% | 5 | 164; 318 | 103; 192 | 110; 192 |
| The last | 5 | **452;** 1,495 | **187;** 392 | **194;** 402 |
| **Each phase's mean** on half of the machines; on 90%; on the last, in ms | | | | |
| In the gateway's sockets, beyond the turn's 50 ms | 0 | 17; 56; 110 | 5; 11; 12 | 5; 10; 12 |
| To the leader and back | 2 | 33; 54; 67 | 19; 35; 37 | 22; 32; 38 |
| In the leader, for the other gateways | 0 | 22; 29; 43 | 17; 22; 23 | 17; 26; 31 |
| Commit | 2.6 | 34; 55; 210 | 23; 47; 80 | 36; 74; 105 |
| Fold | | 1; 2; 5 | 1; 2; 4 | 2; 3; 3 |
| A stream's fetch | 2 | 34; 47; 59 | 23; 32; 40 | 49; 56; 61 |
| Closed to exact, typical; slowest 1%, in s | | 1.3; 40 | 1.2; 5.1 | 2.3; 4.2 |
| Replayed, million/s | | 1.1 | 7.4 | 1.9 |
| **The machines' cores,** % in the mean; on 90% of them | | | | |
| Computing | | 35; 42 | 33; 43 | 27; 36 |
| In the kernel, mostly sending | | 24; 27 | 25; 28 | 21; 24 |
| Waiting for the disk | | 1; 1 | 1; 2 | 1; 1 |
| Withheld by the host | | 13; 35 | 11; 22 | 15; 28 |
| Idle, waiting for the last log | | 26; 37 | 31; 45 | 36; 51 |
| **Loops ran; waited for a core,** mean % | | | | |
| Leaders of partitions | | 56; 14 | 53; 12 | 62; 11 |
| Leaders of stripes | | 61; 17 | 62; 15 | 52; 11 |
| The others | | 55; 14 | 46; 12 | 34; 8 |
| **Why the last log was last,** % of the long tail | | | | |
| A slower machine: its host withheld over 20% in that second | | **82** | 30 | 40 |
| No free core: its loop waited over 20% | | 16 | 25 | 5 |
| More work: its loop ran over 70% | | 2 | 36 | **50** |
| Waiting for followers, or in a leader that had room | | 0 | 9 | 3 |
| A fault | | 0 | 0 | 0 |

**The limits.** An event needs three round trips and a sync until it is acknowledged, and as much until a reader has it. The floor of 1.6 µs is that of [the ledger](capacity-of-0.7.0.md#ledger), an estimate for the same family of processor.
The hosts leave 83 cores, and the tunnels took 6.5 to 8 µs an event. So these machines could carry 9 to 10 million events/s, and about 50 million on a real network. Each machine's part of a replay was not timed.

**Release 0.6.0,** with spreading by load switched on and no profiler, did better at 2 million and six partitions: 1.96 million saved, freshness 2.3 and 4.5 s, and 14.7 µs an event.

### What it says

**It is the tail.** Half of the logs answer in a third of the time that the last takes, and a third of the cores idle meanwhile. The disks don't matter here, and a closing hardly shows.

1. **Slow leaders stayed.** One stripe's leader lost 40 to 50% to its host for the whole minute, and set everybody's pace. On one machine a sound loop loses 0 to 6%, so an heir had to lose three times less. Here every loop waits 10 to 20% for a core.
2. **The coordinator sent leaders back to slow machines.** It adopts a stand-in after a minute, and then evens out the load. Its own measure of speed needs a minute of losses, so the emptied machine looked fit.
3. **Heirs were the busiest nodes.** Followers shared one node of a machine, from the time when they did not fold. Such nodes ran 75 to 82%, while 20 nodes held nothing.
4. **A partition's leader pays for every gateway.** With 200,000 events/s its loop ran 70 to 88%. Answering 48 serving processes took 17 of those points, and serving copies of files about 5.
5. **New stripes took 12 s to open,** against 5 s in 0.6.0. The senders' queue from those seconds never drained.
6. **The cost follows peers, and not events.** Sixteen partitions took a fifth more CPU than six, and 45,000 messages a second.

## After the first changes

The same machines, six partitions, and 2 million events/s unless stated. Each column is one run, and the hosts withheld 15 to 17% in the mean.

- **A** places each replica on a node of its own, moves no leader to a machine that has just been slow, and judges heirs by the difference of their losses. Closings are spread over time.
- **B** adds pushed updates of streams, native TLS between nodes, huge pages and quicker loading of new stripes.

| | Before | A | B | B at 3 million |
|---|---|---|---|---|
| Saved, million/s | 2.00 | 1.95 | 2.03, with a backlog | 2.32; a generator was 27 s late |
| Freshness, typical; slowest 1%, in s | About 12; 15 | 0.75; 2.7 | 0.91; 3.6 | No score |
| Events for each CPU-second | 62,000 | 63,000 | 68,000 | |
| Half of the logs; 90%; the last, mean ms | 66; 110; 194 | 57; 86; 166 | 50; 73; 168 | 70; 137; 250 |
| A stream's fetch on half of the machines, ms | 49 | 44 | 15 | 28 |
| Loops of partitions' leaders ran, % | 62 | 57 | 55 | 62 |
| The tail's causes: a slower machine; more work, % | 40; 50 | 67; 18 | **90;** 2 | 68; 11 |
| New stripes opened after, s | 12 | 8 | 7 | 5 |

Nine tenths of the logs got a third quicker, **and the last did not.** In B it was one stripe's leader for nearly the whole minute, with 45 to 58% withheld and a warm heir on a half-idle machine.

- **Saturation banned the handover.** No handover was made between two saturated machines. A machine counted as saturated from under 40% of free cores, until 55% had been free for 20 s. The cold start pushed these under the first, and they usually have 45 to 55%.
  I inferred this from the third folds, which the same state drops. At 3 million most logs had lost theirs.
- **Logs were handed back to slow machines** after 4 to 10 s, since a node that leads nothing loses little. Where the stand-in has no other log, that gains nothing.
- In A, one partition's leaders changed 11 times around a closing, and its windows took 39 s to become exact. Each new leader's step began by rebuilding its fold.

Leaders wrote 37 to 48 entries a second, and not one for each of the 20 turns. I suspected gateways with few senders, which don't wait for the common turn. But a third of all turns begin over 20 ms late, so the second entry would stay. I changed nothing there.

## A second set of machines

**The question:** with saturation and hand-backs mended, does the last log come near the others, and what do 24 machines then carry beside 0.6.0?

These were family 25 again, and a fixed loop took 0.24 to 0.62 s. Hosts withheld 9 to 12% in the mean, and up to 57% of one machine. Each column is one run, with half of the events in one advertiser.
Release 0.6.0 had spreading by load switched on, and no profiler. 0.7.0 was `2fc0e430` at 2 and 3 million, and `98685809` otherwise. No run with a score had a wrong count.

| Offered, million/s | The limit | 2 | 2, **0.6.0** | 2.5 | 2.5, **0.6.0** | 3 | 4 |
|---|---|---|---|---|---|---|---|
| Saved | 9 to 10 | **2.00** | 1.98 | 2.47 | 2.18 | 2.33 | 2.04 |
| Freshness, typical; slowest 1%, s | 0.007 | **0.16; 0.60** | 0.27; 1.43 | 0.20; 1.73 | No score; 17 | No score | No score |
| Acknowledgement, likewise | 0.007 | 0.10; 0.21 | 0.28; 1.38 | 0.17; 1.63 | 8.5; 16 | 14; 20 | 20; 29 |
| Refused, % | | 0 | 0.06 | 2.3 | 0.1 | 7.2 | 16 |
| Closed to exact, slowest 1%, s | | 2.4 | 11.6 | 19 | 19 | 50 | 65 |
| Replayed, million/s | | 19.7 | 6.9 | 9.4 | 2.2 | 0.5 | 0.5 |
| CPU without the replay, µs an event | 1.6 | 14.8 | 14.0 | 14.0 | 13.6 | 17.3 | |
| Memory, GiB | | 41 | 34 | 52 | 32 | 58 | |
| **Logs had answered:** half; 90%; the last, mean ms | 5 | **37; 46; 63** | | 53; 72; 116 | | 63; 99; 172 | 69; 128; 223 |
| The last, slowest 1% | | 145 | | 265 | | 423 | 503 |
| **Cores:** computing; kernel; disk; withheld; idle, % | | 26; 22; 1; 10; 40 | | 30; 25; 1; 11; 33 | | 34; 25; 1; 9; 31 | 35; 24; 1; 11; 29 |
| **The tail:** a slower machine, % | | 7 | | 5 | | 21 | 7 |
| No free core | | 9 | | 9 | | 11 | 39 |
| More work: a home; a stripe | | 21; 0 | | 46; 10 | | 36; 18 | 8; 38 |
| Waiting for followers, gateways or the network | | 63 | | 31 | | 14 | 9 |

**At 2 million, slow machines no longer set the pace.** Three machines lost 40 to 55% of their time, and their logs had left them. The last log's mean fell from 168 ms to 63, on other machines of the same kind.
Freshness still misses 0.5 s, and the worst 10 s of the largest advertiser had 1.6 s. Those seconds are its home's: the loop runs 70%, and waits 20% for a core.

**The target of 4 million is missed by far on these machines,** whose capacity is about 2.4 million. Past it, the cluster saves less than at it. The generator was 27 s late at 4 million, so part of that run's shortfall may be its own.

Two more runs had no profiler:

| Load | Result |
|---|---|
| 2.5 million more on one campaign, on top of a million | The decision took 1 s, and 11 logs opened 6 s later. It saved 3.4 million in its best 10 s and 2.8 at the end, so it never became fresh. Other partitions' worst 10 s had 0.89 s. |
| 2 million, with a machine frozen for 38 s | The worst second at the freeze had 1.7 s. That machine held a standby and a member of etcd, but led nothing, so this is a mild case. After it woke, a second had 3.4 s. The largest advertiser's worst 10 s had 8.1 s, which I did not trace. |

## A third set: fewer handovers

**The question:** past capacity, do handovers for a small lasting loss cost more than they gain? Only separate machines have that steady loss.

In the runs past capacity, most refusals came from archiving that was behind: the largest partition had 1.8 to 3.2 GB of log unarchived. Its leaders had changed dozens of times.
So `f94ede4c` ran in turn with [a patch](../experiments/fewer_handovers.patch) that asks for a lasting excess of 0.2 over 4 s, in place of 0.1 over 2 s. The machines were family 25 again, and hosts withheld 11 to 14% in the mean.

| In the order of the runs | Patched, 3 million | As it is | Patched, 2.5 million | As it is |
|---|---|---|---|---|
| Saved, million/s | 2.78 | 2.91 | 2.52, with a backlog | 2.50 |
| Freshness, typical; slowest 1%, s | No score | No score | 0.18; 5.2 | 0.23; 1.7 |
| The generator's lag, s | 2.0 | 4.6 | 0.42 | 0.08 |
| Half of the logs; 90%; the last, mean ms | 50; 77; 143 | 59; 91; 153 | 45; 62; 96 | 51; 84; 140 |
| Handovers for lost time, in the whole run | 24 | 35 | 14 | 22 |
| The largest partition's unarchived log at the end, MiB | 1,754 | 1,949 | 379 | 1,598 |
| Refused, % | 1.2 | 1.0 | 0.001 | 0.6 |
| Closed to exact, slowest 1%, s | 44 | 37 | 5.6 | 14 |

The patch makes a third fewer handovers, and the last log was quicker in both pairs. But its p99 was worse in the one pair with a score, and it may slow the answer to a quota or to short slices, which I did not measure.
**So it does not ship yet.** It also did not keep archiving up at 3 million, so handovers are not the only cause.

## What stood in the way then

24 of these machines carried 2 million events/s, saved 2.5 with seconds of delay, and saved at most 2.9. A spread partition's archiving fell behind while its workers idled.
I inferred that its stripes waited for each other, and would have to archive at their own pace. [A trace](steps-that-stay.md) showed otherwise.

## The questions for the release

1. What does each stripe's part of a step wait for, when a spread partition falls behind? Only separate machines have shown that.
2. How long does one frozen machine of six delay the peak load, beside 0.6.0? One machine can't freeze a sixth of its etcd, disk and cores.
3. What do 24 and 48 machines carry of the Zipf load, and does twenty minutes' load fill the disks evenly?
4. Which rate should the sizing guide give for a machine?
5. Were earlier runs past 2.4 million held back by their 12 generator machines, of which some lose 45% to their hosts?

## The release's runs

The method is the same, but without a profiler unless a run says so. † marks a run that had not settled 30 s after its load, and has no score. 0.6.0 had spreading by load switched on.
Machines were taken as they came: first family 25, and then family 26, which is faster.

### The generators were too few

**My earlier runs past 2.4 million can't be trusted.** With 12 generator machines, those that lost 30 to 45% to their hosts had no idle time left. One run at 2.5 million had a generator 20 s late, while the cluster refused nearly nothing.
With 24 or 28 of them, it was under 0.2 s late in every run with a score. The collapse was real all the same.

### Archiving, on family 25

Half of the events were one advertiser's. All had the profiler and a trace of steps. The fix is the first form of [stripes' writers](steps-that-stay.md).

| Offered, million/s | Generators | Code | Saved | Refused, % | Closed to exact, s | Freshness p99, s | Generator late, s |
|---|---|---|---|---|---|---|---|
| 3 | 12 | `7432c191` | 2.29† | 2.3 | 60 | | 42 |
| 2.5 | 12 | `7432c191` | 2.42† | 0.002 | 3.7 | | 20 |
| 3 | 28 | `7432c191` | 1.77† | 22 | 65 | | 21 |
| 3 | 28 | With the fix | 2.56 | 1.0 | 8.2 | 12 | 0.05 |
| 2.5 | 28 | With the fix | 2.33† | 0.4 | 11 | | 0.08 |

In the last run one node led a home and a stripe, and was the last log for most of the minute, while half of the nodes led nothing. Handovers had put both there. The coordinator moved one away, and it came back twice.

### Four million, half in one advertiser, on family 26

These ran in this order on the same 24 machines. *0.7.0* is `d841046d` with the writers, before their last fixes, and the cheaper frames. I stopped a third run of the higher threshold, to keep time for other loads.

| Code | Saved | Freshness: median; p99, s | Refused, % | Closed to exact, s | Handovers | Withheld from the slowest three, % |
|---|---|---|---|---|---|---|
| 0.7.0, profiled | 3.79 | 3.8; 13 | 3.0 | 14 | 25 | 39, 26, 22 |
| [New leaders discount their waits](../experiments/new_leaders_discount_waits.patch), profiled | 3.25† | | 2.8 | 6.5 | 21 | 30, 28, 27 |
| **0.6.0** | **4.00** | **0.17; 0.60** | 0.002 | 8.6 | | 38, 29, 20 |
| 0.7.0 | 3.87† | Up to 6.6 | 0.7 | 14 | 26 | 64, 43, 42 |
| No handovers for lost time | 3.47† | | 4.2 | 4.4 | 0 | 59, 35, 22 |
| [A higher threshold](../experiments/fewer_handovers.patch) | 3.75 | 0.35; 5.3 | 0.3 | 7.8 | 20 | 36, 31, 18 |
| 0.6.0 | 3.42† | | 13 | 16 | | 50, 26, 21 |
| A higher threshold | 3.82 | 0.27; 4.7 | 0.04 | 5.1 | 27 | 42, 40, 25 |
| 0.7.0 | 3.60† | Up to 10 | 0.6 | 7.0 | 33 | 41, 35, 25 |
| 0.6.0 | 3.06† | | 9.7 | 44 | | 56, 38, 23 |

**The best run is 0.6.0's, and so are the two that refused most.** 0.7.0 saved more in the median and refused far less, but it never stayed fresh. The hosts favoured neither clearly.
After 0.6.0's first run I took the handovers for a regression. Without them the cluster did worse, so that guess was wrong, or not the whole of it.

**The higher threshold still does not ship.** Both of its runs beat all three without it, but it made about as many handovers, it [leaves quotas later](lost-time.md#fewer-handovers-and-what-the-runs-on-disk-wait-for), and one of two earlier pairs went the other way.
It passed all tests but the one that states the threshold. It is the first thing to try again.

Of 0.7.0's two runs without a score, one had every count right, but pending events were still unconfirmed. In the other a replay had not finished ([bug 1900](bugs/bug-1900-a-replay-stays-at-its-end.md)).

### The other loads, on family 26

0.7.0 is `bb23a2d7`, except in the long run, which had the code of the table above.

| Load | Saved, million/s | Freshness: median; p99, s | Thousands per CPU-second | Notes |
|---|---|---|---|---|
| 3 million, half in one advertiser | 2.85 | 0.25; 3.7 | 94 | 31 handovers |
| The same, **0.6.0** | 2.96 | 0.18; 2.1 | 109 | |
| The same, 0.7.0 again, profiled | 3.00 | 0.15; 0.54 | 95 | 10 handovers. The worst 10 s had 0.78 s. |
| 6 million, Zipf | 3.31† | | | Three partitions were spread at once. Three waited for room, and one of those stayed on one log. The generator was 4 s late. |
| The same, **0.6.0** | 3.38† | | | It spread all six. The generator was 14 s late. |
| 10 million, Zipf, 48 machines | 5.84† | | | All six partitions were spread within 20 s, to 39 logs. Only 0.7% was refused: the rest waited in the senders. |
| The same, **0.6.0** | 5.39† | | | 7.6% was refused. |
| 2.5 million on top of 1 | 4.1 in its best 10 s | 0.16; 0.89 | 98 | The logs opened after 10 s. The campaign was up to 12 s behind, and never fresh for good. |
| 2 million, a machine frozen for 38 s | 2.00 | 0.13; 0.79 | 82 | The worst second had 1.6 s. No log changed its leader at the freeze, so this is a mild case. |
| 2 million for 20 minutes, default windows | 2.00 | 0.14; 0.99 | 75 | 88 handovers. Of 24 stretches of 40 s before minute 16, 17 were under 0.5 s. The last six had 0.65 to 2.5 s. |

In the long run the disks held 12 GB in the mean after ten minutes, and 18 at most. At the end they held 19 and 23, of 24. They filled evenly, but were too small: compactions waited from minute 14, and third copies were missing.
Every count was right, and 0.005% of the events were refused. 0.6.0 did not run these last three loads here.

### One of six machines frozen, on family 25

At the peak load neither version kept up even before the freeze: 0.7.0 saved 0.72† and 0.97† million, and 0.6.0 0.67†. One generator machine was overloaded too. I stopped that series, and ran the standard load in turn, with a freeze of 25 s.

| Freshness p99, s | 0.7.0 (`7432c191`) | 0.6.0 |
|---|---|---|
| The worst second | 5.2, 10.6, 5.7 | 11.8, 10.7, 10.8 |
| The worst 10 s | 2.2, 2.4, 3.1 | 3.3, 4.3, 3.0 |
| From 10 s on | 0.41, 0.70, 0.90 | 2.6, 4.3, 0.71 |

I did not trace the worst second. A sixth of all senders and streams are on the frozen machine, and must first notice.

### The last table

Both columns are of family 26, with half of the events in one advertiser.

| | The limit | 3 million, carried | 4 million, not carried |
|---|---|---|---|
| Acknowledgement, typical; slowest 1%, ms | 7 | 119; 281 | 3,781; 13,464 |
| Kestrel's CPU, µs an event | 1.6 | 10.5 | 10.1 |
| Logs had answered: half; 90%; the last, mean ms | 5 | 43; 58; 81 | 62; 96; 172 |
| Typical ms: to the leader and back; in the leader; commit | 2; 0; 2.6 | 9; 19; 16 | 17; 20; 24 |
| Cores: computing; kernel; disk; withheld; idle, % | | 26; 26; 1; 9; 38 | 31; 27; 1; 8; 33 |
| The tail, %: no free core on the leader's machine | | 6 | **69** |
| A slower machine | | 21 | 6 |
| A full loop | | 6 | 7 |
| Waiting for followers, gateways or the network | | 68 | 16 |

## What stands in the way

1. **Handovers undo the placement.** An heir is whichever follower loses least, also if its node follows another log or its machine leads one. So two leaders and their steps end up on one machine, while a third of all cores idle. That machine made most of the tail at 4 million.
   The coordinator would have to move a replica to an idle machine within seconds, and it waits a minute.
2. **The largest partition's home is nearly full,** and looks slow because of its own load ([bug 1763](bugs/bug-1763-a-full-log-still-moves.md)). In three of the runs at 4 million, the fall began within seconds of its handovers. I did not separate cause from effect.
3. **A backlog is dear.** Once senders are over 10 s behind, their events are late under the benchmark's windows, and a step costs up to seven times as much. So a cluster that falls behind near its limit stays behind.
4. **Fixed costs.** A node that holds no log is 30 to 40% busy, and an event takes six times the floor's CPU. That follows the number of messages, which only [another protocol](cheaper-messages.md) would cut.
