# The slowest leader

## The questions

On 32 cores a request waits for eight leaders at most, and no host withholds time. So [the first runs](growth-on-many-machines.md) left three questions that need separate machines:

- What makes the slowest of 30 leaders slow, and how much of the freshness goes to rounds and streams?
- Does spreading by load find the right sizes in one change, now that a resize needs no brake?
- Why does a frozen machine cost six machines 11 s under TLS?

## How it was measured

As before, with `python -m benchmarks.machines`: six partitions, two nodes on each 4-core machine, TLS, a replay, 2,000 streams, and a connection for each 250 events/s (280 on 48 machines).
"By load" means `KESTREL_SPREAD_ABOVE=auto`, with the whole load given to a cold cluster, and the measurement after the stated warm-up. The generator is the current one.

In most runs each node also logged its loop's time, the stolen time and its slowest peers every second. That patch is not in the product. Runs marked * are of `ea5321bc` without it.

**Hosts withheld 30 to 60% of some machines' time, for tens of seconds, in nearly every run.** They took more while a guest was busy. Generators suffered too, and one that runs late spoils a p99 by itself.
For the last runs on 24 machines I chose the 24 of 80 with the least stolen time. Minutes later, some of those lost 59% at times. Single runs therefore prove little.

## What was wrong

| What | How it showed | Change | What it gained |
|---|---|---|---|
| Streams missed a round by a moment, slowed to 0.6 s on any briefly overloaded machine, and a home gave its loop a turn after each of 48 fetches | Freshness p99 of 726 ms, with acknowledgements at 235 | An update waits for the running round. Up to 100 streams in a process get one every 0.1 s. Fetches are answered in slices of 4 ms. | By hand, 852 to 298 ms, with the balancing below. The period alone: 726 against 861 ms, in one pair. |
| A stream waits for its amended windows, and the home first had to fetch every stripe's block | The largest advertiser's spikes at each step | The home fetches them before it publishes | Such loads' p90 from 235 and 460 ms to 66, and p99 from 637 and 810 to 108 |
| A slow leader that handed over was no voter at first, and dropped its fold | It rebuilt for 6 to 19 s, and the log had no standby | It stays a standby for the new term's first 3 s | Shown in the simulator |
| Stolen time was a median over 30 s, and was forgotten once the leader had left | Leaders moved after 20 s, and came back after 25 | Two samples of 1 s count, squared, and fade over minutes | Moves after 2 to 10 s. Some still come back after a minute. |
| Dismissed senders filled other leaders, and a leader with one sender still writes to every other | Leaders with 1,000 senders | A leader counts a quarter of a core busier, and a full one sends its last senders away | Not timed by itself. Full leaders end with under 30 requests a second. |
| A recount of a spread partition's own log returns only clicks: 500 MB in one pickle | Leader and standby stalled for 1 to 3 s together. **The cold third replica took over, and the partition was down for 22 s.** | The clicks travel in pieces, and views sort them in slices | The worst 40 s around the change of rules went from 22 s to 0.8 s |
| A home decoded each gateway's clicks by themselves | 3 to 4% of its loop | One look at all | Under 1% in the profile |

I first blamed that stall on the sort of withheld clicks. The benchmark has no views, so that code had not run. It had the same fault, and was mended too.

## Wrong guesses

- **Smaller logs would make a slow machine harmless.** At 4 million with the whale, 29 leaders took 57% of the mean loop and gave 1,105 ms, and 16 took 43% and gave 298. The second run also had quicker streams.
  Every leader pays for 48 gateways' messages, about 70 µs each, and a home also for 48 fetches in each update.
- **A partition whose leader is 75% busy gains by spreading.** At 330,000 events/s its home was 59% busy afterwards, and there were two more leaders.
- **Shed senders harder.** With more leaders than other nodes, 400 to 800 senders moved each second without end, and handshakes took 3.5% of every loop. A full node now needs twice the margin.

## Every run

Freshness is p99. † marks a run without a score, since events were still pending or unanswered at its end. No run with a score had a wrong count.

### 24 machines, 4 million, half in one advertiser

The target is 0.5 s. **It is missed:** one of the last three runs met it.

| Code | Stripes | Warm-up; measured | Freshness | |
|---|---|---|---|---|
| 0.4.0 | | 10; 30 s | Saves 1.86 million | |
| Early changes | 12 by hand | 15; 40 s | 852 ms | |
| Hard shedding | 23 by load; 23 by hand | 28; 30 s | 3,935; 1,105 ms | The first was still catching up |
| Messages not charged to logs | 22; 19 by load | 30; 30 s | 726; 861 ms | Updates every 0.1; 0.15 s |
| Quicker streams | 10 by hand | 24; 30 s | **343; 298 ms** | The first had no late events |
| Floods weigh more | 15 by load | 20; 50 s | 3,525 ms | A leader lost 51%, and generators ran 2.9 s late |
| Stolen time each second | 22; 19 by load | 60; 60 s | 1,105 ms; 463 to 923 ms by interval† | In the second, a machine was lost for good |
| **The last policy** | 20; 14; 16 by load | 50; 60 s | **844; 2,945; 423 ms** | In the second, balancing gave a partition back to a slow machine, and it was never spread |

With a machine frozen for 25 s, the target is 1.5 s in the worst second. **It is missed.** One run* had 1.9 s at the freeze, and then fell 7 s behind while two other machines lost 25 and 37%. An earlier one was 7 s behind before its freeze.

### Zipf, by load

| Machines | Offered | Saved | |
|---|---|---|---|
| 24, 0.4.0 | 6 million | 3.75 million | |
| 24, with 22 and 21 stripes by hand | 6; 6; 5 million | 4.60†; 5.16; 4.00† million | Early code |
| 24* | 6 million | **5.67 million,** 5 s behind | All six were spread within 17 s, each in one change |
| 24* | 3.5 million | All, in 726 ms | A fifth partition was spread, and a home moved, during the 35 s. Four streams broke, which was not traced. |
| 48 | 10 million | 7.73 million† | The largest partition needed a second change |
| 6 | 2.5 million | 1.56 million | |
| 6 | 2 million | 1.24 million†; 1.50† with twelve partitions and no spreading | Early code |
| 6 | 1.5 million | 1.33 million† without spreading | The largest partition fell behind |
| 6 | 1.2 million | All, in 502 ms | |

The targets of 6, 10 and 2.5 million are **missed.** At 5 million on 24, the mean loop already ran for 63% of the time and waited for about 11%. On six machines, the earlier runs gave
5.4 µs of the nodes' CPU for each event under TLS, against 4.0 in plain HTTP. Both stop where the two loops are full, though a fifth of the cores is idle.

Five more runs were void, since generators started late, and several were stopped unseen to make room for newer code.

### 2.5 million more on one campaign, on top of a million

The targets are 1 s and 60 s, and **the last three runs met both.** They had caught up after 16, 10 and 10 s, and later had single seconds just over 0.5 s.

| Code | Logs | They opened after | Other partitions' worst 10 s | It was fresh for good after |
|---|---|---|---|---|
| Early | 9 | 12 s | 2.7 s | Not in 40 s† |
| Floods weigh more | 14 | 13 s | 1.7 s | Not in 60 s† |
| Last* | 14 | 7 s | 0.40 s | 40 s |
| Last* | 14 | 4 s | 0.39 s | 10 s |
| Last* | 13 | 6 s | 0.26 s | 47 s |

In the second run, a slow follower divided half of the ids, and each new stripe's first step spent 12 to 18 s fetching the home's archives for a few late events. Both were [changed](resizing-without-a-step.md) before the last runs.

Of 58 resizes in the earlier runs, the median paused for 0.05 s and the longest for 0.64 s, as the homes log it. No partition was gathered under load.

### Twenty minutes at 2 million, half in one advertiser, by load

**Both runs filled the 32 GB disks of the stripes' machines in minute 16,** refused events from then on, and have no score†. Counts were then short, by what looked like the pending events.
Until then, the second run's 23 intervals of 40 s had 247 to 802 ms, and four were over 0.5 s. So the target is missed either way.

Memory in the second run, in GiB. Ids are remembered for 17 minutes, and windows are open for 10.

| Minute | 1 | 5 | 10 | 13 | 15 |
|---|---|---|---|---|---|
| Leaders' and standbys' ids | 6.4 | 9.5 | 13.8 | 15.2 | 15.4 |
| Their counts | 0.5 | 1.2 | 2.0 | 2.0 | 2.0 |
| The rest of the nodes | 11.1 | 13.3 | 14.1 | 14.2 | 14.7 |
| Step workers, which have folds too | 8.0 | 11.4 | 12.9 | 13.1 | 13.3 |
| Replay workers | 1.8 | 2.4 | 2.6 | 2.8 | 3.1 |

So the growth is mostly the ids of the open windows, and it slows as they fill. All processes together took 48 to 51 GiB in minutes 10 to 15. That is too short to call it flat.

### Six machines at the peak, one frozen

The targets are 2 s in the worst second, and 0.6 s from 10 s on. **Both are missed.** The 11 s were 2,000 streams that took 13 s to connect again, and that no longer shows.
But five machines barely carry this load, so the backlog stays, and new standbys build their folds for up to 23 s meanwhile.

| Spreading | Before the freeze | The worst of the first 5 s | The worst 10 s from 10 s on |
|---|---|---|---|
| By load, early policy; one partition was spread in each | 0.6 s; 0.7 s | 3.3 s; 5.1 s | 2.2 s; 12.7 s† |
| Off | 0.5 s | 3.9 s | 2.5 s |
| By load, last policy; nothing was spread before the freeze | 0.8 s; 0.6 s | 5.2 s; 5.1 s | 12.8 s†; 5.1 s |

## What is left

[Spreading by default](spreading-by-default.md) took up the first, second and fifth of these, and has the newer list.

1. **A leader on a slow machine can stay there,** or come back. Its log costs too little CPU to be spread, and its standby's node often leads another log. Going by how long each leader holds its parts would be more direct than stolen time.
2. **Stripes' archives stay on their machines.** The disks of one trio filled while others had room. Placement ignores disks until they are nearly full.
3. **A leader's fixed cost grows with the gateways:** about a third of a home's loop on 24 machines. One message for each machine, or fewer gateways, would cut it.
4. **A step computes and then copies,** about half of its time each, and waits for its slowest part. A busy log's steps are 70 to 90% occupied, so one slow machine makes a backlog, and then credit is cut.
5. The other partitions are sometimes spread needlessly while senders catch up.
6. A spot check once failed on a borrowed archive that had been deleted under it. It was only logged.
