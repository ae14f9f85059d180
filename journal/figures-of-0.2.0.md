# The figures of 0.2.0

This is the performance page as 0.2.0 shipped it, with every run and miss. "Now" means 0.2.0. `benchmarks/overload.py` has
since become `benchmarks.front overload`, and `benchmarks/event_bytes.py` a part of `benchmarks.ledger`.

Every figure comes from `kestrel bench`, which checks every count, unless another command is given. A figure
without a range is one run. The hardware is AMD EPYC virtual machines with Python 3.11, of CPU family 26 unless stated.
**Family 25 needs about twice the CPU time.** Separate machines reach each other through tunnels that take a fifth or more
of their CPU, and their speed can vary by a factor of two.

## The standard load

400,000 events/s from 3,000 connections, 2,000 streams, 100 queries a second and a replay. Six nodes and the generator
share one otherwise idle machine of family 25 with 32 logical CPUs. Three runs of each version, in turn, of:

```sh
kestrel bench --nodes 6 --duration 40s --history 1e6 --start-at now
```

| Figure | Target | Now | 0.1.0 |
|---|---|---|---|
| Freshness p99 | 250 ms | 219 to 225 ms | 204 to 214 ms |
| Saved events per CPU-second, all processes but the replay | 1.5 times 0.1.0's | 104,000 to 118,000, or 1.11 times at the median: **missed** | 93,000 to 104,000 |
| Acknowledgement: median; p99 | | 138 to 141 ms; 217 to 221 ms | 80 to 85 ms; 134 to 144 ms |
| Window closed to exact, p99, in two runs | 30 s | 0.6 to 0.7 s | 1.1 s |
| Late event pending to saved, p99 | 60 s | 10.4 to 10.5 s | 10.5 to 10.7 s |
| Reading the last hour, p99 | 50 ms | 66 to 79 ms: **missed** | 60 to 71 ms |
| Reading 90 days by day, p99 | 250 ms | 71 to 78 ms | 67 to 69 ms |
| Replay, events per CPU-second | 15 million | 7.2 to 8.1 million: **missed** | 7.3 to 7.9 million |
| Replay, events a second | | 7.8 to 8.9 million | 7.6 to 8.1 million |
| Cores: nodes | | 2.3 to 2.5 | 3.3 to 3.6 |
| Cores: serving processes | | 0.4 to 0.5 | None |
| Cores: other workers but the replay's | | 0.7 to 0.9 | 0.6 to 0.7 |

Every count was right, and nothing was refused. Three small clusters were starting beside the last half of each run.
Acknowledgements are slower because busy gateways flush every 150 ms. Family 26 has no current figures.

### Other shapes

Five of these shapes ran at once on a busy machine of family 25 with 32 logical CPUs. Three runs of
each version, in turn, of `python benchmarks/shapes.py tiny huge large resent backlog --flags "--duration 45s --warm-up 8s"`. Every count
was right. The target is to be no slower.

| Flags | Events per CPU-second | 0.1.0 | Ratio of medians | Freshness p99, s | 0.1.0 |
|---|---|---|---|---|---|
| `--scale 0.1 --batch 2` | 21,200 to 21,900 | 15,000 to 16,200 | 1.36 | 0.38 to 1.0 | 0.78 to 2.8 |
| `--scale 0.25 --batch 10000` | 73,000 to 83,000 | 65,400 to 75,800 | 0.99 | 0.25 to 0.41 | 0.40 to 0.69 |
| `--scale 0.05 --extra-bytes 4000` | 7,200 to 10,000 | 9,100 to 9,800 | 1.02 | 0.26 to **4.3** | 0.53 to 1.9 |
| `--scale 0.15 --resent 3` | 25,000 to 27,500 | 23,100 to 26,800 | 1.07 | 1.7 to **16** | 3.7 to 3.9 |
| `--scale 0.25 --too-late 0.3 --too-late-by 3h` | 52,600 to 57,500 | 48,900 to 52,100 | 1.09 | 0.30 to 0.50 | 0.41 to 1.7 |

The worst freshness of every shape is from the same run. Huge requests and large events are level within the noise; on family 26, large
events took 8% more CPU than in 0.1.0. There, a moving whale, long ids, a million campaigns and a flood of clicks took 3 to 15% less, at
`--scale 0.25` and with counts unchecked.

## The peak

1,200,000 events/s on one machine of family 25 with 32 logical CPUs. Three runs of each version, in turn, of
`kestrel bench --scale 3 --nodes 12 --duration 30s --history 1e6 --start-at now --no-replay`. Every count was right, and nothing was refused.

| | Now | 0.1.0 |
|---|---|---|
| Freshness p99 | 270, 347 and 844 ms | 522, 543 and 1,897 ms |
| Longest pause in acknowledgements | 0.21 to 0.29 s | 0.19 to 0.42 s |
| Events per CPU-second | 97,000 to 115,000 | 101,000 to 113,000 |

In the two slower runs of this version the host was short of CPU, and the generator fell behind.

## Readers

Busy dashboards add 12,000 streams and 24,000 polls a second to the standard events, queries and replay. Six nodes and the
generator share one 32-core machine:

```sh
kestrel bench --nodes 6 --duration 90s --history 1e6 --start-at now --json --dashboards spread    # or skewed, in-step
```

| `--dashboards` | Machine | Freshness p99 (target: 250 ms) | Poll p99 (75 ms; in step, 1 s) | Both, in the worst second of the replay's switch |
|---|---|---|---|---|
| `spread`, 45 s | Family 26, beside other work | 252 ms: **missed** | 77 ms: **missed** | 323 and 122 ms |
| `spread` | Family 25, its host short of CPU | 1.5 s: **missed** | 252 ms: **missed** | 340 and 181 ms |
| `skewed` | Family 26, beside other work | 262 ms: **missed** | 79 ms: **missed** | 350 and 111 ms |
| `skewed` | Family 25, its host short of CPU | 278 ms: **missed** | 81 ms: **missed** | 497 and 169 ms |
| `in-step`, 20 s | Family 25, its host short of CPU | 239 ms | 183 ms | |
| `hour`, 2,400 polls a second, 30 s | Family 25, an earlier build | 244 ms | 249 ms | |

Every count was right, and no poll was refused or failed. Twelve streams broke in the first skewed run. The median poll took 27 to 29 ms, or
108 ms in step. An ordinary second has a freshness p99 of 220 to 245 ms and a poll p99 of 45 to 65 ms; one with a cutover, 250 to 420 and 65 to 180 ms.
The serving processes used 3.3 to 4.2 cores, the nodes 2.9 to 3.7 and the generator 7 to 9.

With half this load on three nodes that were held to one core for 25 s, polls were on time again 16 s after the cores returned.

### The cost of a poll

Polls of five minutes alone, on a busy machine of family 26, with 0.1.0 in turn. The target is 10 times 0.1.0's polls per CPU-second, for the whole cluster.

| Minutes | Polls a second; 0.1.0's | Polls per CPU-second | 0.1.0 | Ratio |
|---|---|---|---|---|
| Exact, six nodes, three runs | 24,000; 4,000 | 8,100 to 9,700 | 550 to 565 | 14.8 to 17.1 |
| Provisional, six nodes, three runs | 24,000; 4,000 | 8,000 to 10,500 | 835 to 934 | 10.3 at the median, from 9.6 to 11.2 |
| Provisional, at full stretch, three nodes | 86,400; 9,300 | 17,300 | 3,010 | 5.7: **missed** |
| nginx, with the same 4.9 KB | 65,800 | 68,400 | | |

The first two rows are this command against `kestrel up --nodes 6 --ahead 5s`, with `--lateness 10s` or `10m` on both. The others are
`python benchmarks/polls.py --dir DIR --nginx`.

```sh
kestrel bench --url URLS --pid 1234 --lateness 10s --dashboards spread --polls 24000 --duration 20s --warm-up 6s \
  --history 0 --rate 2000 --senders 20 --batch 100 --streams 0 --queries 0 --no-replay
```

With TLS, three nodes on a busy machine took 50,000 events/s, 1,500 streams and 3,000 polls a second at a freshness p99 of 214 ms
and a poll p99 of 57 ms. Their relays used 0.84 cores, and their serving processes 0.78.

### Readers on separate machines

Six stores with four cores, twelve gateways with two, and twelve generators with two, all of family 26. The hosts withheld up to 38% of a gateway's CPU time.
Each generator ran `benchmarks/polls.py --url` against one gateway, for 8 s:

| Gateways polled | Polls a second |
|---|---|
| The first six; the other six | 76,400; 66,400 |
| All twelve | 131,300, or 1.84 times their mean (target: 1.8) |

Then each ran a shard of busy dashboards. Every count was right, and no poll was refused or failed.

| `--dashboards` | Freshness p99 | Poll p99 | Streams broken |
|---|---|---|---|
| `spread`, 90 s | 372 ms: **missed** | 190 ms: **missed** | 423 |
| `skewed`, 30 s | 395 ms: **missed** | 137 ms: **missed** | 0 |
| `in-step`, 15 s | 427 ms: **missed** | 543 ms | 0 |

## Read floods

The standard load on six nodes, on one 32-core machine. Each flood has 20 s, after 20 s without:

```sh
kestrel bench --nodes 6 --history 1e6 --start-at now --duration 40s --flood none,polls --flood-clients 18000
```

| Flood | Family | Answered; refused, a second | Freshness p99, and without (target: 1.5 times) | Others' reads p99 (150 ms) | Growth in memory, all nodes (1 GiB each) |
|---|---|---|---|---|---|
| Polls, 2,000 clients: within capacity | 26, on 22 cores | 79,200; 0 | 217; 200 ms | 71 ms | 1.0 GiB |
| Polls, 18,000 clients | 26, on 22 cores | 94,900; 11,700 | 223; 198 ms | 110 ms | 1.8 GiB |
| Polls, 18,000 clients | 25 | 77,000; 11,500 | 281; 221 ms | 188 ms: **missed** | 2.4 GiB |
| The large advertiser, whole | 25 | 2; 0 | 230; 232 ms | 77 ms | 0.7 GiB |
| 90 days by hour | 25 | 106; 0 | 228; 232 ms | 75 ms | 0.2 GiB |
| Oversized ranges | 25, an earlier build | 7,707; 90 | 326; 228 ms | 87 ms | 0.8 GiB |
| Abandoned audits | 25, an earlier build | | 310; 228 ms | 71 ms | 0.8 GiB |
| Invalid lines | 25, an earlier build | 4; 0 | 314; 228 ms | 79 ms | 0.1 GiB |

No leader changed. Memory includes the windows' ids, which grow throughout. A connection gets at most 40 answers a second, so 18,000 ask for
720,000: eight to nine times what was answered. Beside the audits, a small `/v1/log` request took up to 597 ms.

On family 25, the top 100 of an hour of 100,000 active campaigns took 70 ms at the median, 908 ms the first time, and 923 ms at most, beside the flood
for that advertiser (target: 1 s). Its stream was fresh in 320 ms at p99 (1 s).

## Changing the rules

The standard load with other rules every minute, until the default windows are full. One run, on 14 logical CPUs of a machine
whose other 18 were busy with other work. Every count was right.

```sh
kestrel bench --nodes 6 --duration 12m --default-windows --change-rules 1m --history 2e6 --start-at now
```

| | Target | |
|---|---|---|
| From the order to `active`, over twelve changes; with full windows | 15 s (aim: 3) | 1.0 to 8.1 s; 6.1 s |
| Freshness p99; in the worst 10 s | 250 ms | 249 ms, which leaves no margin; 368 ms |

`python benchmarks/lists.py`, on a busy machine:

| | |
|---|---|
| Compiling a million users; addresses; user agents | 0.7; 0.5; 2.5 s, in a thread that holds up the others for about 10 ms at most |
| From `kestrel replay --add` of each of those to `active`, on three nodes that share four quiet cores | 8; 6; 10 s, while answers to a sender took 17 to 22 ms at p99 (otherwise 12 to 16), and 72 ms at most |
| Judging one late event by a million users; addresses; user agents that are not compiled | 7; 7; 26 ms |
| 100 days of hourly epochs, whatever their lists' length | 0.7 MB of checkpoint, 1.1 MB of metadata, 46 ms at a restart, 8 ms in a read of all those days, and 6 ms in a month's invoice |

## Replay beside live counting

The standard load includes replays. In the run of 30 minutes, 217 replays covered all
that had been sent so far, and one of 406 million events was activated. They ran at 23 million events a second, and 15.6 million per
CPU-second. No answer was stale. Extrapolated, 90 days at full size (2.7 trillion events) take 48 core-hours of replay workers.

`python checks/duckdb_recount.py DIR` compares every minute of every advertiser with DuckDB's recount.
The journal has 0.1.0's runs with a billion events, and with each setting of `KESTREL_PACING` on slow disks.

## Bytes for each event

These are from `python benchmarks/event_bytes.py DIR` beside the standard load, on six nodes of one busy 8-core machine; two to four runs.

| | Target | With replays | Without |
|---|---|---|---|
| Between nodes | 350 | 301 to 327 | 275 to 276 |
| Written to disks | 400 | 335 to 375 | 290 to 299 |

## More machines

Two cores and one node on each machine, with the layout that the cluster chooses. There is no replay,
and senders, streams and queries are in proportion to the rate. Each run measures 20 s on a new cluster.

| Machines | Offered events/s | Runs | Saved | Freshness p99 |
|---|---|---|---|---|
| 3 | 270,000 | 1 | All | 0.94 s |
| 3 slower ones | 270,000 | 3 | 266,000 or more | 1.4, 2.1 and 2.3 s |
| 3 | 300,000 | 2 | All | 1.0 and 1.4 s |
| 24 | 1,200,000 | 3 | All | 0.64, 0.78 and 1.02 s |
| 24 | 1,800,000 | 1 | 1,100,000 to 1,500,000 | No score |

Eight times the machines carry 4.4 times the load within about a second: the target of 6.5 is **missed**. Each request waits for
the slowest store, and placement does not know that machines differ in speed. The journal
has the profile and the designs tried.

## A bad machine

Six 4-core machines (EPYC family 26) in three zones up to 2 ms apart run two nodes each, with 12 partitions, and three of them run
etcd. Further machines run `kestrel bench --url … --duration 245s`. Each fault is real, and lasts 25 s. The delay, the disk, the freeze
and the zone each hit etcd's leader too. The figure is freshness p99 in the worst 10 s at the standard load, in three runs on different
machines. Every count was right.

| Fault | Target | Measured |
|---|---|---|
| 150 ms delay | 1 s | 0.83, 0.92 and **1.08 s**: missed once |
| 3% loss | 1 s | 0.35 to 0.38 s |
| A disk at 100 operations and 20 MiB a second | 1 s | 0.35 to 0.58 s |
| 24 busy loops | 1 s | 0.36 to 0.44 s |
| A freeze | | 1.4, 1.7 and 2.5 s, then under 0.5 s |
| A zone cut off from the others, but not from clients | 2.5 s, then 1 s | 1.3 to 1.9 s, then under 0.5 s |

The senders and readers of 0.1.0's benchmark don't leave a silent gateway. With them, one run of an earlier build gave 6.4 s for the
freeze and 26 s for the zone.

Those runs predate a quicker handover, and streams that leave a lifeless gateway sooner. With both, three
delays of 8 s gave 0.71, 0.88 and 0.91 s, at half the standard load and without a replay or a check of counts.

**A freeze at the peak misses its target** of 2.5 s and then 1 s. Six such machines only just carry 1.2 million events/s, and five
don't work off a backlog, so provide more. Three runs of 33 s without a replay gave 3.7, 6.2 and 10.2 s in the worst 10 s, and none got back
under a second. The last two were 5 to 6 s behind before the freeze. The counts were right in two runs, and the third has no score. With a replay
and a second freeze, a cluster that was as far behind fell back by a minute.

## Planned moves

`python benchmarks/moves.py` drains leaders beside a running benchmark, and sends their partitions a request every 10 ms. The
gaps include the wait for the beat. The target for a move's pause is 250 ms. The rows for separate machines were measured on the code of
0.1.0 or earlier, whose gateways flush every 75 ms.

| Cluster | Moves | Longest gap between acknowledgements, in each move | With no move |
|---|---|---|---|
| Six nodes on four cores of one machine, a quarter of the standard load | 10 | 165 to 240 ms | 160 to 184 ms |
| 34 one-core machines with etcd apart, 150,000 events/s | 15 | 79 to 233 ms | 87 to 89 ms |
| Five 2-core machines that also run etcd, 150,000 events/s | 15 | 83 to 332 ms; **two are over 250** | 87 to 89 ms |

## Memory and restarts

Ten nodes and the generator share ten cores of a machine whose other 22 were overloaded by other work. Six of the nodes keep their
files in tmpfs, which is not counted. The windows are full after 16 minutes, and the rules change in the next. All 725 million
events were counted right, and none was refused.

```sh
kestrel bench --nodes 10 --partitions 10 --duration 30m --default-windows --history 1e6 --start-at now
```

| Minute | 10 | 16 | 19 | 22 | 26 | 29 |
|---|---|---|---|---|---|---|
| Resident memory, summed over all processes, GiB (target: 16) | 14.1 | 15.2 | 19.0 | 16.7 | 16.5 | 16.9: **missed** |
| The same with shared pages counted once (PSS) | 11.1 | 12.1 | 14.6 | 13.3 | 13.1 | 13.5 |
| Freshness p99, ms | 330 | 1,259 | 399 | 583 | 638 | 726 |

Each figure for memory is that minute's highest, without the cached pages of runs. The rise in minute 19 is the workers
that a change of rules starts, and lasts three minutes.

**Latency is not shown to be flat at this size.** Its p99 was 232 to 1,259 ms by the minute, and highest near the end. The generator
itself was 289 ms behind at p99. Half the load on five nodes and six cores, with an earlier build, kept 206 to 257 ms in all 30 minutes.

For restarts, ten nodes on five 4-core machines (EPYC family 26) took the standard load without a replay, and were all killed at once
with the default windows full. The probes are those of `python benchmarks/restart.py DIR`. All 533 million events were counted right.

| Killed | Until new events of every partition stay fresh (target: 8 s) | Until the load's backlog is gone too |
|---|---|---|
| 5 s into a minute | 3.7 s | 8 s |
| 57 s into a minute, twice | 3.4 and 4.2 s | 9 and 12 s |
| 16 s after a change of rules; 49 s after | 5.9 s; 4.7 s | 23 s; 13 s |

`python benchmarks/ids.py` fills one partition's default windows. One run, on a busy machine:

| | |
|---|---|
| Judging and remembering a new id | 70 ns |
| Writing its run, in the slow path only | 35 ns |
| Memory for each id, at the end of a minute | 3.9 bytes |
| A whole old minute sent again, in batches of 5,000 | 1.6 µs an id. A batch holds the loop for up to 2 ms, and waits up to 8 ms for reads from tmpfs. |

## Overload

Three nodes are pinned to one core, and are offered 400,000 events/s. Six rounds of
`python benchmarks/overload.py --core 0 --generator 2-7 --seconds 20 --settle 8s`, with both versions at once on a quiet machine of family 25.
Each has its own senders. The target is to be no worse.

| | Now | 0.1.0 |
|---|---|---|
| Saved events/s | 94,000 to 141,000, or 0.90 times at the median: **missed** | 110,000 to 165,000 |
| The same with the senders of 0.1.0 | 94,000 to 166,000, or 0.96 times | |
| A light sender's answers, none of them refused: median; slowest | 0.32 to 0.42 s; 1.0 to 1.3 s | 0.25 to 0.37 s; 0.6 to 0.8 s |
| Until its answers are quick again | 2.2 to 3.9 s | 0.9 to 2.5 s |
| Answers marked stale | 0 to 154 | None |

Three of the twelve runs of the present nodes had no score. `--settle 8s` ends before some pending events are saved, and their counts then
differ. Later runs with 90 s, four at a time on a host short of CPU, had every count right in all 16 whose verdict was kept. They saved only 28,000 to
74,000 events/s. In nine of them, 1 to 57 answers were `silently_old`: not marked stale, and over 3 s old on arrival.

Five minutes on family 26 (`--seconds 300 --rate 500000 --settle 240s`) had every count right, and no such answer. The slow path shares the
core, and closed to exact took 18 s at p99.

## History in a bucket

One partition holds a day of 20 million events in MinIO, on one shared machine. A proxy counts the requests, and from the
replay on delays each by 30 ms. One run of `KESTREL_TEST_MINIO=… python -m benchmarks.bucket --events 2e7`:

| | Requests for each million events | Bytes read for each event |
|---|---|---|
| Upload, reading back and eviction: 14 objects of 755 MB in all | 3.5 writes and 5.2 reads | 40 |
| Replay with three lists and the click cap | 37 | 10 |
| Audit | 113 | 45 |

The first object arrived 98 s after the import began. Seven late events a second into that day cost 1.4 requests and 0.7 MB
each.

Closing does not wait for the bucket. With 3 million events over 20 days in MinIO, two partitions, and ten late events a second,
on a busy machine; one closing each:

| | Closed to exact |
|---|---|
| No late events | 0.35 s |
| The bucket answers in 30 ms; in 400 ms | 0.47 s; 0.37 s |
| It hangs just before the closing; it throttles | 0.21 s; 0.21 s |

Nothing was refused, and an audit then found every late event.

## A replay on many machines

Five billion events lie in MinIO, at the standard load's density: 398 objects of 168 GB. Four 8-core machines, with 12 nodes
and 12 partitions, take the standard load. Each further machine has 4 cores and three `history` nodes. The objects are in
the memory of 16 more machines, each a MinIO server with one bucket. All are EPYC family 26, and their traffic goes through
tunnels that use their cores.

`python -m benchmarks.scale_out replay` orders and cancels replays of everything for 60 s, beside `kestrel bench --no-replay`.
The rules have four lists and the click cap. No node has a copy of an object. A worker caches 96 MiB, and the footers that it has read.
Each row is one run.

| Machines | Million events/s (target: 300; aim: 750) | Read from the bucket | Freshness p99 (target: 1.2 times) |
|---|---|---|---|
| 32, with no replay | | | 221 ms |
| 4 | 55 | 30 GB; 9.0 bytes an event | 244 ms; 1.11 times |
| 12 | 163 | 87 GB; 8.9 | 242 ms; 1.09 times |
| 32 | **453** | 253 GB; 9.3 | 208 ms; 0.94 times |

Eight times the machines give 8.2 times the rate, at about 30 requests for each million events. The aim is **missed**. On 32 machines
a replay lasts 10 s, of which a quarter goes on starting and ending it. In between it runs at 620 million a second, and workers
spend about half their time waiting, probably for the bucket: twice as many reached 750 million there, with no live load.
Four machines are half idle too, since their replay is paced by their live work.

Every live count was right. After an activation, DuckDB recounted three random minutes, each of one partition, with 6.2 million
events in all. No window differed.

**Extrapolated**, 2.7 trillion events take 100 minutes on the 32 machines, and 90 days in an hour need about 50.

## A full-size catalog

`python -m benchmarks.catalog` gives three nodes the 288,600 files of 100 days at the standard load, each tiny. Every node
holds all six partitions, which is four times its share in a cluster of twelve. They take a quarter of the load, on ten cores
of family 25. Three runs with `--seconds 10`, each beside a run with `--days 0` on other cores and the same disk:

| | No history | On disks |
|---|---|---|
| Freshness p99 over checkpoints, collecting, status, the list of files, a replay and a backup | 259, 202 and 200 ms | 270, 219 and 221 ms: at most 1.11 times |
| The longest wait when a leader is killed | 0.48 to 0.54 s | 0.58 to 0.66 s |
| The longest wait while that node restarts; while its partitions move back | 0.04 s; 0.03 s | 0.07 s; 0.19 s |
| That node restarts, until it is healthy | 1.4 to 2.5 s | 9.2 to 10.5 s |
| All nodes restart, until they are healthy | 2.5 to 2.6 s | 8.9 to 9.1 s |

## Old history

On a busy machine. The audits of both versions ran at the same time, five times or more each, on the files of
`python benchmarks/history.py months`; their figures are medians.

| | Target | Measured |
|---|---|---|
| Audit of 4 million imported events in 90 days, per CPU-second | 10 times 0.1.0's 0.30 million | 3.2 million, or 10.7 times |
| The same for 6 million in 3 days | 10 times 0.42 million | 5.2 million, or 12.5 times |
| CPU for each late event, at 40 a second over 90 days (`python -m benchmarks.trickle`), for 130 s and for 240 s | 1 ms | 1.02 and 1.32 ms: **missed** |

Two thirds of a late event's cost are in the nodes, for copying, listing and deleting small files.

## Sizing

For each 100,000 events/s of the standard shape, at the default settings and for the whole cluster. These follow from the
figures above. Plan for your peak, and for one machine being down.

| Resource | Need | It grows with |
|---|---|---|
| CPU | 0.9 to 1.0 cores busy on family 25, and an estimated half of that on family 26, so provide 3 to 4, and more for replays | Requests and streams more than events |
| Nodes | 1.5, and at least three machines | |
| Memory | 1.7 GiB, plus 0.9 GiB for each node | `lateness` + `ahead` + `dedup-window`, clicks and campaigns |
| Disk writes | 35 MB/s, with syncs under 10 ms | The size of an event |
| Disk space | 0.9 to 1.1 TB for each day of `retention`, without a bucket | The size of an event, and how many campaigns share a minute |
| Network between nodes | 0.25 Gbit/s | The size of an event |

### The full load

**Extrapolated**, not run: 400,000 events/s at the peak, 30 billion a day, kept for 90 days at 35 bytes each. One copy is
1.05 TB a day, and 95 TB in all. The prices are round list prices for a month: $0.08 for a GiB of cloud disk, $0.023 for
one in S3, $36 for a core with 4 GiB, and $5 and $0.40 for a million writes and reads.

| | Three disks | A bucket |
|---|---|---|
| Machines for live work, with one to spare | 6 of 4 cores and 16 GiB: $860 | The same: $860 |
| Machines for history | 12 of 2 cores, with 29 TB each: $860 | None |
| Data on the disks | 284 TB | 1.4 TB: six hours of records (0.9), small files of two days (0.15) and all counts, twice during a replay (0.35) |
| Disks to provide | 355 TB, 80% full: $26,400 | 6 TB: $450. That outlasts a day without the bucket, which adds 3.2 TB. |
| Bucket | | 95 TB: $2,000. Requests: $20, and up to $800 with 40 late events a second spread over 90 days. |
| Network between nodes | Four times the figure above, and 0.3 Gbit/s for moving old days | Four times the figure above |
| Network to the bucket | | 0.1 Gbit/s out and 0.2 in. A replay of everything reads 27 TB, in requests that cost $40. |
| **A month** | **$28,000** | **$3,400 to $4,100** |
| A backup in another bucket | $2,000 more | $2,000 more |

Traffic between zones is extra in both: at $0.02 a GB, each steady Gbit/s costs $6,500 a month.

## Components

### The fast path

`python benchmarks/fast_path.py` times NDJSON bytes to counts on one thread, with the standard load and rules: requests
of 33, six folds, and about 440 events in each batch. It leaves out HTTP, replication and disk.

These figures are from a 32-vCPU machine at a load average of about 35. Other work moves them by about 20%, mostly through
the latency of memory.

With no flags it counts 10 million events, at 1.75 to 1.94 million for each CPU-second over five seeds. Three runs of 5 million, in
turn with 0.1.0, gave 1.65 to 1.82 million against 2.43 to 2.93. **The target, to be no slower, is missed**: the gateway packs each
batch and the fold unpacks it, which buys half the bytes in stages that this leaves out. It writes no runs
of ids; those have a benchmark of their own.

With `--events 3000000`, the lower of two runs, where the standard shape gave 1.77 million:

| Flags | Events per CPU-second |
|---|---|
| `--shape whale`, `long-ids`, `numeric-ids`, `million-campaigns` | 2.06, 1.40, 1.63, 1.62 million |
| `--request 2`; `--request 10000 --drain 10000` | 1.38; 2.22 million |
| `--drain 600` (batches of 100); `--partitions 64` (batches of 41) | 1.27; 0.82 million |
| `--drain 600 --partitions 12 --evict 8 --reads --events 1200000` (batches of 50, cold caches, and streams' reads) | 0.69 million |
| `--long-lists` (100,000 publishers, user agents and networks) | 1.38 million |
| `--shape unknown-fields --events 600000` (2 KB more in each event) | 0.35 million |

The archive's figures cover replays, unique user agents and floods of clicks.

### Pauses

| Cause | Pause |
|---|---|
| A table of ids grows into a fresh huge page | 0.06 ms, or 5.5 ms if the hypervisor has not backed that memory yet |
| A cutover (digest and forget) at 200,000 events/s in one partition | Under 2 ms; 3 ms with a million campaigns |
| A table of click caps grows, when all of those 200,000 events/s are clicks | Up to 15 ms |
| Compiling three lists of 100,000 values, once in each process | 0.11 s |
| A node gives freed memory back to the system, every 30 s and on another thread | 6 ms at the median; up to 41 ms on a busy machine |

`python experiments/fold_pauses.py` measures the first three. Keep transparent huge pages at `madvise` or `always`:
filters and large tables of ids use them.

### The slow path

One partition with a sixth of the standard load's campaigns, on one core of a shared AMD EPYC virtual machine (family 26,
32 vCPUs), Python 3.11, with files in tmpfs. Each column is `python benchmarks/history.py` with the arguments in its
heading. The load average was about 50, which makes these jobs up to twice as slow as on an idle machine. Counting rates are medians
of three. 0.1.0 ran the first and third column straight afterwards: its replays and recounts were within 12% in the first, and 5 to 26%
faster in the third, where DuckDB was 37% faster too.

| | `live --events 2.1e7` | `months --events 3e7 --days 1` | `months --events 6e6 --days 3` | `months --events 1.7e6` |
|---|---|---|---|---|
| Events in a minute | 4 million | 21,000 | 1,400 | 13 |
| Bytes for each event: archive + index | 32.7 + 2.3 | 33.3 + 3.5 | 33.9 + 3.5 | 35.2 + 3.5 |
| Bytes for each event: blocks | 0.03 | 1.0 | 2.4 | 4.4 |
| Steps and compaction, µs for each event | 0.60 | 0.89 | 0.88 | 0.99 |
| Replay with a publisher list, million events per CPU-second | 78.9 | 29.7 | 23.6 | 11.7 |
| Replay with three lists and the click cap | 52.5 | 23.2 | 19.6 | 9.2 |
| Replay with four lists and the cap, as in `kestrel bench` | 44.5 | 22.6 | 18.6 | 9.3 |
| Full recount, no rules | 26.3 | 10.6 | 15.2 | 8.6 |
| DuckDB 2.0 on one thread, same files, no rules | 4.0 | 3.0 | 2.7 | 2.6 |
| Peak memory of a process that only replays, MiB | 161 | 262 | 187 | 152 |
| The largest advertiser's last hour by minute, ms | 0.40 | 0.69 | 0.20 | 0.37 |
| The same for each of 2,000 advertisers, as at a replay's switch, mean ms | 0.36 | 0.28 | 0.15 | 0.15 |
| One minute for each of them, as at a cutover, mean ms | 0.04 | 0.13 | 0.07 | 0.06 |
| The largest advertiser's 90 days by day, ms: in UTC; in India | | | | 0.8; 1.1 |

The first column is a partition of the standard load. The third has the density of a billion events in 90 days over six
partitions. Quiet history is slower for each event because up to every event makes its own row of counts.
A replay skips nothing: it judges every record and writes every count again.
DuckDB's query only drops repeated ids and groups; it knows no dedup window, and writes nothing.

A replay's memory follows the size of a task and its campaigns, not that of the history. The `step`, `compact` and `replay` workers
keep up to 512 MiB of freed memory for their next job.

Importing 3 million events shuffled over 90 days (`months --events 3e6 --shuffled`) costs 1.6 µs each, and 0.6 to compact.

`python benchmarks/cliffs.py` sends a million events of one minute through a fold, a first step and a replay:

| Traffic | Fold, ns | Step, ns | Replay, ns | Bytes in the fold | Bytes in the archive |
|---|---|---|---|---|---|
| Standard | 278 | 915 | 34 | 50 | 33 |
| 20,000 user agents | 374 | 636 | 52 | 50 | 35 |
| Every user agent differs | 437 | 1,520 | 358 | 50 | 41 |
| Every campaign differs | 509 | 1,145 | 632 | 153 | 40 |
| Clicks only, by different users | 439 | 996 | 169 | 90 | 37 |
| Clicks only, by one user | 341 | 575 | 59 | 50 | 28 |

The first row also pays for the process warming up. A step and a replay judge each distinct value once, so they lose
most when no value repeats.

`python benchmarks/history.py files --events 1e9 --to DIR` writes skewed history as Parquet, for `kestrel import`.

### Breakdowns

`python benchmarks/breakdown.py live` and `months`: one partition's 20 million events, on one core of a shared machine at a
load average of about 30. DuckDB 2.0 runs on one thread over the same files, with the same rules, and trusts the stored
duplicates too. Both give the top 100, and the rows must be equal. Each figure is the median of three, in million events
per CPU-second.

| By | Rules | Passes | 5 minutes of live traffic | DuckDB | 90 days of history | DuckDB |
|---|---|---|---|---|---|---|
| `publisher` | None | 1 | 130 | 43 | 123 | 38 |
| `publisher` | A publisher list | 1 | 127 | 26 | 129 | 26 |
| `publisher` | Three lists and the click cap | 1 | 47 | 2.8 | 35 | 2.9 |
| `campaign,publisher` | The same | 2 | 5.1 | 1.9 | 3.8 | 1.9 |
| `ip` | The same | 2 | 4.2 | 1.4 | 4.0 | 1.4 |
| `user` | The same | 2 | 4.8 | 1.5 | 3.8 | 1.3 |

These users and addresses are all alike, which is the worst case. With `--events 1e8`, one run
by `user` took 13 passes, at 1.0 against DuckDB's 1.5.

`python benchmarks/farm.py` runs the search alone, on generated keys. Each of the farm's 40 members has one event in 250,000.

| Events | Other visitors | The top 100 | CPU-seconds | Most memory |
|---|---|---|---|---|
| 1.44 billion: an hour of the network | 200 million, `--skewed` | 2 passes | 206 | 1.2 GiB |
| 3.5 billion: a day of a large advertiser | 500 million, `--skewed` | 2 passes | 556 | 1.2 GiB |
| 1.44 billion | 50 million, all alike | Refused, naming the top 40, which is the farm and takes 2 passes | 256 for both | 1.1 GiB |

By `advertiser`, on a machine with three times as many busy processes as cores:

| | |
|---|---|
| One partition's 90 days, with 20,000 campaigns and 8 million events | 30 to 170 ms of CPU, in jobs of about 20 ms |
| Part of a day on which all those campaigns have events in every minute | 0.35 s of CPU |
| The whole network's 90 days, with 20 million events, on three nodes at `--scale 0.05` | 0.2 to 0.6 s; the first after a start, 0.6 to 0.8 s |

Blocks of release 0.1.0 have no totals, and take about ten times as long until they are merged, replayed or expire.

`benchmarks/beside.py` takes turns of 10 s beside `kestrel bench --scale 0.05 --no-replay --history 3e6 --advertisers 2000`,
here with three nodes and the generator on four quiet cores. Each kind had five turns, and every count was right.

| Beside | Freshness p99: median turn; range | Cores that its workers got during its turns |
|---|---|---|
| Nothing | 170 ms; 165 to 185 | |
| Breakdowns by `ip`, one after another | 174 ms; 170 to 179 | 1.3 |
| Replays, one after another | 181 ms; 176 to 188 | 0.9 |

### The log and files

One AMD EPYC virtual machine with ext4, busy with other work (load 35 on 32 cores); three runs of `python -m tests.storage.measure`. Each
group commit holds 3,000 standard events (170 KB).

| Figure | Result |
|---|---|
| CPU to write and sync the log, for each event and copy | 61 to 82 ns |
| Group commit | 0.4 to 0.9 ms at the median, 1 to 10 ms at p99 |
| Recovery of 84 MB from the page cache | 0.06 to 0.07 s |

### Messages between nodes

Loopback on one AMD EPYC virtual machine, busy with other work (load 35 on 32 cores), counting the CPU of both ends; three runs of
`python -m tests.storage.measure`.

| Figure | Result |
|---|---|
| CPU for each standard event and hop, in messages of 1,000 | 29 to 31 ns |
| CPU for a small call and its reply | 22 to 23 µs |

### The control plane

The hardware is one AMD EPYC virtual machine with 32 cores, about half of them busy with other work. Each column is one run.

Real nodes with 24 partitions: `python -m tests.control.footprint --nodes N --partitions 24`. Two senders post batches of 96 events,
about 5,000 events/s in all.

| | 6 nodes | 48 nodes |
|---|---|---|
| `kestrel up` accepts events after | 3.0 s | 4.2 s |
| An idle node's share of a core, median | 6.7% | 3.1% |
| Its memory, without workers: resident; private | 103 MB; 47 MB | 103 MB; 47 MB |
| Its connections: median; most | 10; 10 | 5; 48 (the coordinator) |
| Slowest batch with no change | 326 ms | 49 ms |
| Slowest batch while a leader is restarted | 149 ms | 31 ms |
| Slowest batch while a leader is drained | 91 ms | 39 ms |

Planned moves has moves under heavy load. The largest real cluster that this release has run on had
93 machines, under the history check. The journal has an earlier one of 1,000.

Simulated nodes with 64 partitions: `python -m tests.control.scale --nodes N`. They have no data path, and share ten
processes. Their sockets, the coordinator, placement and an etcd 3.4 of three members are real.

| | 30 nodes | 300 | 3,000 |
|---|---|---|---|
| All start at once, until every partition is led | 1.4 s | 1.4 s | 10.2 s |
| etcd's requests; watch events; CPU meanwhile | 221; 7,200; 0.9 s | 1,600; 117,000; 6.2 s | 15,400; 1,160,000; 55 s |
| Reports a second from a node (at 300 and up, one without replicas) | 2.3 | 0.92 | 0.10 |
| etcd requests a second from such a node | 0.43 | 0.19 | 0.01 |
| Sockets of the mean node | 18 | 5.5 | 3.6 |
| Control plane memory of the mean node | 2.8 MB | 0.7 MB | 0.5 MB |
| Idle etcd: requests a second; cores | 15; 0.09 | 119; 0.37 | 141; 0.56 |
| etcd's data; a member's memory | 0.1 MB; 55 MB | 0.2 MB; 83 MB | 0.9 MB; 226 MB |
| The coordinator: share of a core; sockets; memory | 3%; 53; 58 MB | 9%; 323; 58 MB | 11%; 3,024; 67 MB |
| Status | 2 ms | 4 ms | 14 ms |
| A tenth die, until all are noticed and replaced (`gone_after` 15 s) | 16 s | 16 s | 37 s |
| etcd's watch events; CPU meanwhile | 1,900; 1.7 s | 29,000; 6.3 s | 351,000; 30 s |
| The coordinator dies, until another answers | 2.5 s | 2.3 s | 4.5 s |

### Import and export

Events of the standard load, on a 32-core machine shared with other work; one run each.

| Reading and converting on one core (`python checks/import_speed.py --events 3000000`) | Events/s |
|---|---|
| NDJSON | 1,060,000 |
| Parquet | 835,000 |
| CSV | 579,000 |
| CSV with local times and a pattern | 406,000 |
| A JSON array | 300,000 |
| NDJSON with mapping flags | 132,000 |

A real import converts on several threads. Into three nodes on the same machine, 20 million events of NDJSON were sent
at 425,000 a second and were all counted after 56 s; the importer used 172 MiB.

`kestrel consume` sends 189,000 to 202,000 events per CPU-second from librdkafka's mock broker, and 45,000 to 55,000
with a mapping flag (`python -m benchmarks.kafka [--set advertiser=a]`; two runs each, at a load average of 40 to 110). The aim is
400,000 a second from two cores. Two members were not timed together, since the mock keeps only 5 MB of a partition.

### Invoices

For 12,000 advertisers with 10 campaigns each, `kestrel invoice rates --file` took 10 s. `kestrel invoice issue --all`
took 15 s for a first month, and 16 s for a second that also adjusted every first one. That is one run with 32 requests in
flight, on three nodes and six partitions of a shared 32-core AMD EPYC machine at a load average of about 17.

Exporting a month of 20 million events by day, for 12,000 advertisers (591,000 rows), took 22 s in one run on three nodes.

### The Python client

One thread put 500,000 events of about 280 bytes into a three-node cluster on the same machine (32 cores, shared with
other work; one run). The rate runs until the last event was saved.

| Buffer | Time in `put` | Events/s |
|---|---|---|
| Memory | 2.6 µs | 240,000 |
| Disk | 7.5 µs | 130,000 |

### Backup and restore

One run on a shared 32-core AMD EPYC virtual machine, over loopback and one disk, with the files in the page cache. The
cluster had three nodes and 90 days of history, from `kestrel bench --url … --scale 0.1 --no-replay --history 1e7`. The
figures are those of `--json`.

| | Copied | Time |
|---|---|---|
| First backup, at 40,000 events/s | 537 MB, 12.8 million records | 3.5 s |
| An update right after it, mostly waiting for the slow path | 15 MB | 9.8 s |
| First backup, idle | 625 MB, 15.3 million records | 2.2 s |
| Restore onto five nodes | 625 MB | 3.8 s |

Freshness at p99 was 223 ms in the minute that began during the first backup, and 225 ms in a minute without one. An audit
of the restored cluster found the 15,200,000 events that were sent, and no difference.
