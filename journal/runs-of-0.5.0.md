# Runs on the way to 0.5.0

All runs are on 32-core AMD EPYC virtual machines of family 25. Earlier figures are mostly of the faster family 26, so compare only
within a table. 0.4.0 is commit `5ea7be3`. Some machines often had to wait for their host's processors, and each section says how much.

## Half of the events in one advertiser

```sh
python -m benchmarks.whale RATE --over 6 --apart --nodes 15 --senders 3000 --batch 250 --generator OLD/.venv/bin/kestrel
```

0.4.0 ran in turn, with `--kestrel OLD/.venv/bin/kestrel` and without `--over`. Each node and its workers have one core. The runs are in plain HTTP, without
history, a replay or events for closed windows. The partition is spread before the load begins. "The whale" is the dominant advertiser.
Every count was right. The generator gives up a refused event after 3 s and counts it as unseen until the run's end, which inflates 0.4.0's freshness in overload.

At 1.1 million events/s, with `--seconds 40 --processes 10`, on commit `837d7064`. At most 0.3% of the processors' time was stolen.

| Version | Saved a second | Refused | Freshness p99, ms | Worst 10 s: all; the whale | Acknowledgement p50; p99 | Cores of node processes | MiB |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 995,439 | 49.1% | 37,713 | 41,264; 6,050 | 95; 3,456 | 5.7 | 6,766 |
| Spread | 1,100,019 | 0 | 252 | 270; 303 | 50; 94 | 5.3 | 7,775 |
| 0.4.0 | 1,098,694 | 0 | 194 | 202; 253 | 56; 98 | 4.1 | 5,884 |
| Spread | 1,098,850 | 0 | 259 | 270; 359 | 52; 102 | 5.4 | 7,698 |
| 0.4.0 | 1,099,688 | 0 | 198 | 212; 291 | 57; 100 | 4.2 | 6,119 |
| Spread | 1,100,000 | 0 | 262 | 278; 327 | 52; 97 | 5.4 | 8,363 |

I had guessed that 0.4.0 would fail well below this rate. It is at its edge: the busiest node process takes 0.47 of a core, and the busiest step worker 0.43.
So these runs show what spreading costs where one log is enough: 60 ms, 1.2 cores and about 2 GiB. No control ran this release without spreading.

At 1.6 million, with `--seconds 25 --processes 12 --settle 15s`, on commit `0abc96d1` and another machine:

| Version | Saved a second | Refused | Freshness p99, ms | Worst 10 s: all; the whale | Acknowledgement p50; p99 | Cores of node processes | Stolen |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 1,098,191 | 70.5% | 29,964 | 33,448; 10,179 | 1,462; 3,706 | 8.8 | 7.2% |
| Spread | 1,579,560 | 0.2% | 980 | 1,139; 1,166 | 140; 795 | 8.8 | 5.1% |
| 0.4.0 | 1,421,400 | 45.8% | 19,298 | 21,115; 11,644 | 77; 3,525 | 6.1 | 0 |
| Spread | 1,599,720 | 0 | 278 | 289; 330 | 58; 110 | 7.1 | 0.1% |
| 0.4.0 | 1,268,902 | 45.8% | 21,758 | 23,104; 9,393 | 82; 3,490 | 6.8 | 3.5% |
| Spread | 1,583,030 | 0 | 869 | 1,020; 1,010 | 120; 664 | 8.6 | 6.9% |

When spread, no step worker takes more than 0.14 of a core. The busiest node process takes 0.61 to 0.69, and the next 0.53 to 0.62. I presume that the busiest leads the home.

### A void ladder

The first attempt had 12 unpinned nodes, a connection for each 330 events/s, and 15 s a run. Its machine waited for its host for 467 to 1,062
CPU-seconds a run, and the generator was 17 to 21 s late. It says nothing of capacity. The script has printed the stolen time since.

| Offered | 0.4.0 saved | Spread saved |
|---|---|---|
| 1.5 million | Timed out | 380,626; every count right |
| 2.2 million | 561,930; no score: pending events were not saved in time, and 655 groups differed | 578,819; no score: pending events were not saved in time, but no group differed |
| 3 million | 498,117; every count right | 733,393; every count right |

One lead: on that starved machine, the whale's probes took 5.0 and 7.0 s when spread, against 1.4 and 1.7 s under 0.4.0, which refused far more.

## Capacity

`python -m benchmarks.capacity RATE [--tls] --checkout CHECKOUT --warm-up 5s`, on commit `0abc96d1`, in turn with 0.4.0. The generator is this release's, for its TLS.
Four points of one version ran at once, on eight cores each and one disk. A pair of rates moved down if neither was carried, and up if both were.
The machine waited for its host for 5 to 75 CPU-seconds in each two minutes. Every count was right. Rates are thousands a second, and **bold** is carried.

| Version | Offered | Rounds | Saved | Freshness p99, s | µs an event |
|---|---|---|---|---|---|
| 0.4.0, plain | 250 | 3 | 250 | **0.41** | 7.26 |
| | 350 | 2, 3 | 347, 350 | 1.06, **0.50** | 7.21, 6.09 |
| | 450 | 1, 2 | 442, 442 | 2.39, 1.26 | 6.52, 6.09 |
| | 550 | 1 | 386 | 32 | 7.27 |
| New, plain | 350 | 2 | 348 | **0.30** | 6.51 |
| | 450 | 1, 2, 3 | 416, 436, 440 | 1.93, **0.70**, **0.66** | 5.84, 5.81, 5.73 |
| | 550 | 1, 3 | 520, 539 | 2.01, 1.09 | 5.22, 5.27 |
| 0.4.0, TLS | 50 | 2, 3 | 54, 46 | 1.31, 2.23 | 48.4, 51.5 |
| | 100 | 1, 2, 3 | 106, 97, 96 | 40, 40, 3.32 | 22.5, 28.4, 30.0 |
| | 150 | 1 | 144 | 40 | 19.9 |
| New, TLS | 200 | 3 | 200 | 7.46 | 12.2 |
| | 300 | 2, 3 | 323, 326 | 2.75, 6.62 | 8.65, 8.37 |
| | 400 | 1, 2 | 347, 355 | 40, 40 | 8.08, 8.03 |
| | 500 | 1 | 276 | 40 | 9.77 |

**Neither version carried any rate under TLS, so these runs give no TLS capacity.** I had halved the script's warm-up to save time, and that was probably a mistake.
Several runs saved more than was offered, so they were still draining a backlog from their start, when 5,000 connections shake hands. Repeat them with the default warm-up or a longer one.
The target of 1.3 times 0.4.0's plain capacity is missed all the same: that is at least 455,000 here, and the most saved under TLS was 355,000.

In plain HTTP, 450,000 against 350,000 is 1.3 times. The ladder is too coarse to tell that from the target of 1.4, but at 450,000 an event costs only 8% less.

## The standard load

`python -m benchmarks.front standard --flags="--history 3e6 --duration 40s --start-at TIME"`, under 0.4.0's generator, on commit `0abc96d1`. The versions ran
at the same moment on 11 cores each, which they swapped after each round. The upgrade below ran on the other ten. The machine waited for its host for 721 CPU-seconds
in 423 s. The generator fell behind in every run, so **the latencies only compare the versions.** Every count was right, and nothing was refused.

| Round | Version | Events per CPU-second | Freshness p99, ms | Acknowledgement p50; p99 | Generator late, p99 | Million replayed a second | Closed to exact, p99 | MiB |
|---|---|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 94,772 | 638 | 68; 583 | 415 | 5.3 | 1,838 | 4,251 |
| | New | 95,099 | 748 | 66; 712 | 472 | 5.4 | 1,665 | 4,365 |
| 2 | 0.4.0 | 85,658 | 2,096 | 252; 2,034 | 1,665 | 2.3 | 1,994 | 4,438 |
| | New | 84,927 | 1,804 | 237; 1,768 | 1,507 | 2.6 | 2,638 | 4,366 |
| 3 | 0.4.0 | 98,303 | 330 | 66; 244 | 129 | 5.9 | 1,470 | 4,171 |
| | New | 100,206 | 320 | 64; 242 | 138 | 5.8 | 1,203 | 4,281 |

## An upgrade under the standard load

`python -m benchmarks.upgrade OLD/.venv/bin/python --seeding 25 --seconds 80 --history 1e6 --warm-up 5s`, on ten cores of that machine. **No run is valid.**

| Run | Upgrade finished after | Worst 10 s of the first 80 | Counts |
|---|---|---|---|
| 1 | 115 s | 1.25 s | Right, checked before the upgrade ended |
| 2 | 135 s | 6.75 s | Likewise |
| 3 | Stopped at my own time limit | | Not checked |

I had guessed that six nodes would take about a minute. The load ended before the upgrade did, so `finish-upgrade` never ran under it.
Both worst stretches fell where the other two clusters were starting or carrying their load. In the first 40 s of run 1, the worst second had 0.84 s.
Whether the upgrade or the machine caused the 6.75 s is unknown. Repeat it alone on a machine, with `--seconds 180`.

## TLS and the upgrade again, on 8a1d2715

A machine of family 25 whose host withheld almost no time. The releases ran in turn, three times, with the default warm-up of 10 s. Every count was right. The new release's TLS runs
had cores 24 to 31 while the upgrade ran on the others, and 0.4.0's had the machine to themselves, so the comparison favours 0.4.0.

| Under TLS | Saved a second | Freshness p99, s | µs an event |
|---|---|---|---|
| 0.4.0, offered 300,000 | 229,112; 285,375; 260,264 | 38; 39; 40 | 12.9; 10.4; 11.4 |
| New, offered 300,000 | 282,225; 300,016; 299,618 | 1.92; 0.71; 0.67 | 10.1; 8.7; 8.7 |
| New, offered 450,000 | 334,679; 450,897; 389,426 | 40; 3.3; 39 | 8.6; 6.5; 7.4 |

The nodes' own processes took 2.1 to 2.4 of the three cores, so that is where to look next.

| The upgrade, at the standard load | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Freshness p99 of the worst 10 s; of the worst second | 270; 502 ms | 307; 638 ms | 278; 507 ms |
| Finished after | 142 s | 127 s | 146 s |

The load lasted 120 s, which was too short again: each `cluster wait` takes about 20 s at this rate. The script's default is now 180 s.

On the same commit, while all tests ran beside them, three history checks passed at their first try: seed 201 (`--etcd --nodes 6 --zones 3 --spread`, 15 faults), 202 (`--etcd --tls`, 19 faults)
and 203 (`--etcd`, from 0.4.0, `--finishing power-cut`). The scripts of bugs 363 to 366 and 371 to 374 held. Shortly before, seeds 6 to 105 of `tests.simulator.upgrading` had passed.

## The upgrade, with its end under load

On commit `70db3c06`, `benchmarks.upgrade --seeding 50 --seconds 170` had 14 cores, while the regions' benchmark ran on the other 18.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Freshness p99 of the worst 10 s | No result within 290 s | 257 ms | 287 ms |
| Finished after | | 118 s | 114 s |
| CPU-seconds that the machine waited for its host | 997 | 29 | 2 |

## Did the work on floods and resizing cost anything?

These ran on an idle machine of family 25, with commit `18fdf1d8`. Every count was right, and under 0.9 s was stolen in each run.

The standard load ran in turn, for 40 s, with a history of 3 million events:

| | 0.5.0, without a closing | 0.5.0, with one | 0.4.0, with one |
|---|---|---|---|
| Freshness p99, ms | 200, 194, 202 | 204 | 198, 200, 206 |
| Acknowledgement, median, ms | 50, 49, 48 | 51 | 52, 51, 51 |
| Thousands of saved events per CPU-second | 126, 128, 135 | 117 | 111, 124, 119 |
| Bytes for each event between nodes; to disks | 255 to 264; 282 to 294 | | 268 to 274; 310 to 319 |
| Millions of events replayed a second | 11.7, 11.9, 12.2 | 11.9 | 11.9, 11.9, 12.2 |
| Closed to exact, s | | 0.65 | 0.71, 0.59, 0.62 |
| Memory, GiB | 4.2, 4.2, 4.4 | 5.2 | 4.8, 4.7, 4.8 |

We passed `--start-at now`, and the runs' rhythm then put a closing into every run of 0.4.0 and into none of ours. That looked like a gain of a tenth.
One more run with a closing showed no gain, and 8% more memory. Reads' p99 was 39 to 53 ms, and the archive took 35.6 bytes an event, in both releases.

We had feared that plain HTTP's capacity had fallen. `python -m benchmarks.capacity 520000`, in turn and one cluster at a time, does not show that:

| | `ac25ca17` | `18fdf1d8`, whose last two runs held a closing |
|---|---|---|
| Freshness p99, ms | 1,094; 223; 492 | 468; 726; 951 |
| µs an event | 5.22; 4.60; 5.13 | 4.60; 4.95; 4.97 |

## The release's figures

Each release ran under its own `kestrel bench`, whose senders and readers have not changed since 0.4.0. Each table comes from a fresh machine of family 25. Every count was right.

### The standard load

The runs that had a machine to themselves are in [the figures of 0.5.0](figures-of-0.5.0.md#the-standard-load). The comparison ran on commit `e9877ff3`, for 90 s with the default history.
Three clusters ran at once, on one disk. Each shared ten cores with its generator, and the cores rotated. At most 0.7% of their time was stolen.
The generators were late, so the latencies only compare the releases.

| Rounds 1, 2, 3 | 0.4.0, plain | 0.5.0, plain | 0.5.0, TLS |
|---|---|---|---|
| Freshness p99, ms | 543, 454, 449 | 522, 262, 249 | 1,323, 1,083, 651 |
| The generator's delay, p99, ms | 118, 230, 273 | 204, 72, 60 | 411, 726, 301 |
| Acknowledgement, median, ms | 65, 61, 60 | 62, 60, 58 | 101, 94, 86 |
| Thousands of events per CPU-second | 103, 105, 104 | 106, 105, 106 | 86, 86, 87 |
| Cores of the nodes' own processes | 2.61, 2.60, 2.57 | 2.62, 2.67, 2.61 | 3.58, 3.59, 3.53 |
| Millions replayed a second | 8.5, 10.0, 10.4 | 9.4, 9.9, 10.1 | 6.4, 7.0, 7.5 |
| Closed to exact, p99, s | 4.9, 1.7, 1.6 | 4.7, 2.0, 1.7 | 5.1, 2.9, 2.1 |
| Memory at the end, MiB | 6,534, 5,676, 6,318 | 6,652, 6,018, 6,976 | 7,202, 5,783, 6,409 |

**The work on capacity saves almost nothing at this load.**

### Kills

On commit `5839ba70`, both releases at once on 16 cores each, at the standard load without history or a replay. One node was killed in second 8 (`--kill-at 8s`), and all in second 30 (`benchmarks/restart.py`).
So the windows were far from full.

| Rounds 1, 2, 3, in seconds | 0.4.0 | 0.5.0 |
|---|---|---|
| One node: freshness p99 in the worst second | 0.69, 0.63, 0.62 | 0.70, 0.68, 0.72 |
| All nodes: the longest time without an acknowledgement | 3.5, 3.4, 3.8 | 3.8, 3.9, 3.4 |
| Until the last partition was fresh and stayed so | 2.8, 2.9, 3.2 | 3.3, 3.1, 2.4 |

One node's death cost 0.5.0 more in each round, by 14 to 100 ms. Three runs can't tell that from noise.
