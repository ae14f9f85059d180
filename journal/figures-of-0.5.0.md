# The figures of 0.5.0

These sections were on the performance page until 0.7.0. The machines are AMD EPYC virtual machines with Python 3.11, and a list gives every run. [The runs of 0.5.0](runs-of-0.5.0.md) has the commits.
Every count was right, except in runs marked †: those fell so far behind that pending events were not saved before the check, and have no score.

## The standard load

400,000 events/s from 3,000 connections, 2,000 streams, 100 queries a second and a replay, for 90 s. Six nodes and the generator have one 32-core machine.

```sh
kestrel bench --tls
```

| | TLS, quiet host | TLS, 6% of the time stolen | TLS, slow spell | Plain HTTP, quiet host |
|---|---|---|---|---|
| Freshness, ms | 232 | 427 | 1,031 | 200 |
| Its worst 10 s: the largest advertiser; the others | 252; 242 | 566; 560 | 1,020; 1,197 | 206; 204 |
| Acknowledgement: median; p99, ms | 62; 118 | 88; 354 | 138; 887 | 52; 85 |
| Cores: without the replay; the replay's | 3.9; 1.9 | 4.9; 1.4 | 6.1; 1.4 | 3.4; 2.1 |
| Millions of events replayed a second | 18.8 | 12.0 | 8.7 | 19.4 |
| Closed to exact; pending to saved, p99, s | 0.7; 10.4 | 1.5; 10.9 | 2.3; 12.1 | 0.8; 10.5 |
| Reading an hour; 90 days, p99, ms | 74; 68 | 330; 333 | 454; 472 | 50; 51 |
| Memory at the end, GiB | 6.0 | 6.2 | 6.5 | 5.5 |

Each column is one run. In the slow spell, each kind of process took about 1.5 times its usual CPU time, and the generator itself was 0.66 s late.

### Against 0.4.0

None of these may get worse by more than noise. The releases ran side by side in plain HTTP, three times. Each shared 10 or 16 cores with its generator, which raises the latencies of both.

| | 0.5.0 | 0.4.0 | |
|---|---|---|---|
| Freshness, ms | 522, 262, 249 | 543, 454, 449 | Met |
| Acknowledgement, median, ms | 62, 60, 58 | 65, 61, 60 | Met |
| Thousands of events per CPU-second | 106, 105, 106 | 103, 105, 104 | Met |
| Bytes for each event: between nodes; to disks; in the archive | 270 to 279; 307 to 327; 36 | 273 to 279; 310 to 326; 36 | Met |
| Millions of events replayed a second | 9.4, 9.9, 10.1 | 8.5, 10.0, 10.4 | Met |
| Closed to exact, s | 4.7, 2.0, 1.7 | 4.9, 1.7, 1.6 | Met |
| The worst second when a node is killed (`--kill-at`), s | 0.70, 0.68, 0.72 | 0.69, 0.63, 0.62 | Up to 0.1 s worse |
| Fresh again after all nodes are killed, 35 s into the load (`benchmarks/restart.py`), s | 3.3, 3.1, 2.4 | 2.8, 2.9, 3.2 | Met |
| The other shapes of traffic (`benchmarks/shapes.py`) | | | Not measured |

0.5.0 took 2, 6 and 10% more memory.

### Sums and views

[Views](../docs/sums.md) add 22, 31 and 32% to the standard load's CPU time (`benchmarks/measures.py`). The target is a quarter: **missed**. [The journal](cost-of-views.md) has the runs.

## Capacity

Capacity is the most that three nodes on three cores carry with freshness under 1 s. **Every target is missed.**

```sh
taskset -c 0-7 python -m benchmarks.capacity 400000 --tls
```

| Thousands of events/s carried | 0.5.0 | 0.4.0, in plain HTTP | Ratio | Target |
|---|---|---|---|---|
| Standard shape, under TLS | 475, 503, 533 | 510, 511, 540 | 1.0 | 1.3 |
| Standard shape, plain | 532. Four runs at 507 to 563 failed. | The same | 1.0 | 1.4 |
| Events of 1.2 KB, plain (`--shape fat`) | 157, 166, 166 | 125, 132, 132 | 1.26 | 1.5 |

These are the best of [five rounds](compressing-once.md#against-040) of 15 s, with three clusters on one machine. Those under TLS mostly had it to themselves.
Under TLS, 0.4.0 did not carry 300,000 in any of three other runs.

**Runs this short flatter, since they seldom see a window close.** [Runs of 40 s with a closing](tracing-capacity.md#with-a-closing-in-each-run) gave no ratio, because the host took up to a third of their time.
In the quietest of them, 0.5.0 under TLS saved 395,000 events/s with a freshness of 1.07 s.

Six 4-core machines carry 1.2 million events/s under TLS with a freshness of 0.5 s. Of the target's 2.5 million they save 1.56: **missed**.

### One dominant advertiser

0.5.0 moves fewer senders away from a busy node than 0.4.0 did. Here half of 300,000 events/s are one advertiser's, and each of three nodes has one core (`--apart --whale 0.5`).
These are two runs of 25 s without a closing.

| | 0.5.0, TLS | 0.5.0, plain | 0.4.0, plain |
|---|---|---|---|
| Freshness, ms | 333, 391 | 217, 214 | 206, 206 |
| Acknowledgement, median, ms | 64, 60 | 46, 46 | 44, 45 |
| CPU time for an event, µs | 7.8, 7.9 | 6.1, 6.4 | 5.8, 6.2 |

## Growth

Each cluster begins with six partitions, which [spread by themselves](../docs/spreading.md#by-load). Machines have four cores and two nodes, and run under TLS with a replay (`python -m benchmarks.machines`).
Hosts withheld 20 to 50% of some machines' time, and 0.4.0 mostly ran on other machines. [The journal](spreading-by-default.md#the-final-runs) has every run.

| Load, on 24 machines unless stated | Target | 0.5.0 | | 0.4.0 |
|---|---|---|---|---|
| 4 million events/s, half in one advertiser: freshness | 0.5 s | 0.36, 1.25, 3.8 s | **Missed** | Saves 1.9 million |
| 6 million, Zipf | 0.5 s | Saves 4.8 million†. At 4 million, 3.1 s. | **Missed** | Saves 3.8 million |
| 6 million without skew | None | Not run | | |
| 10 million, Zipf, on 48 machines, at an earlier commit | 1 s | Saves 7.7 million† | **Missed** | |
| 2.5 million more on one campaign, on top of a million: other partitions' worst 10 s | 1 s | 0.33, 0.33, 0.44 s | Met | |
| The same: until that campaign stays fresh too | 60 s | 14 s, 45 s, not in 70 s | **Missed** once | |
| The pause when a partition is spread | 3 s | At most 0.31 s in 24 resizes | Met | |
| The pause when it returns to one log, on one machine (`benchmarks/resizing.py`) | 3 s | 0.42 to 0.66 s | Met | |
| 2 million for 20 minutes, half in one advertiser | 0.5 s | 0.23 to 0.39 s, until three disks of 24 GB were full in minute 17 | **Missed** | |

## A bad day

Each command is a module of `benchmarks`.

| Figure | Command | Target | Runs | |
|---|---|---|---|---|
| Others' events within 0.5 s, by the Python client, while a partition is dead: plain; TLS | `neighbours` | 99% | 100% three times; 99.96, 99.93, 100% | Met |
| The same while one is flooded | `neighbours flood` | 99% | 100% in all six | Met |
| Share of the capacity saved in overload, with bodies of 15 KB to 16 MB: plain; TLS | `backlog --cores 1` | 85% | 60 to 111%; 55 to 138%. Six and one of [twelve runs each](floods.md#figures-of-the-final-code) were under 85%. | **Missed** |
| Normal again after an overload | `backlog --cores 1` | 5 s | At most 1.2 s in those 24 runs | Met |
| Fresh again after 3,000 senders reconnect under TLS | `reconnect --tls` | 5 s | 2.7, 3.1, 2.9 s | Met |
| One of 24 machines frozen at 4 million: the worst second | `machines` | 1.5 s | 1.9, 1.9, 47† s | **Missed** |
| One of six frozen at 1.2 million: the worst second; from 10 s on | `machines` | 2 s; 0.6 s | 4.3, 3.9, 3.5 s; 1.6, 1.6, 1.1 s | **Missed** |
| The standard load across round trips of 30, 50 and 70 ms, in plain HTTP | `regions --seconds 60` | 0.5 s | 0.33 s | Met |
| The worst 10 s when the region of etcd's leader is lost | With `--lose-for 20` | 3 s | 1.8, 1.8, 1.9, 1.7 s | Met |
| The worst 10 s of an upgrade from 0.4.0, at the standard load | `upgrade --seconds 170` | 1 s | 0.26, 0.29 s. A third run lacked CPU, and gave no result. | Met |

## A full-size catalog

Ten times the standard load, with half in one advertiser, leaves 299,000 files once they are [joined](../docs/archive.md#very-many-files). Three nodes held them all, on a machine with more work than cores.
The files were tiny, so these two or three runs show only what the list costs.

```sh
python -m benchmarks.catalog --rate 4e6 --whale 0.5 --archive-rows 230e6 --scale 0.03
```

| | Seconds |
|---|---|
| The pause when the largest partition's leader dies | 0.5 to 0.8 |
| A restart of all nodes, until they save events; until they have found their files | 4; 33 to 39 |
| A month's read; an invoice; a replay's first progress | 0.1; 0.2; 1.6, at most |

## Figures of earlier releases

These were taken in plain HTTP, and not again. The journal has their methods, and further figures, for [0.2.0](figures-of-0.2.0.md) and for [0.3.0 and 0.4.0](figures-of-0.4.0.md).

| Subject | Release | Figure | Command |
|---|---|---|---|
| A bad machine | 0.3.0 | On six machines at the standard load, the worst 10 s were 0.6 to 1.2 s with a slow network or disk, and 1.3 to 1.7 s with a freeze or a lost zone. | `python -m benchmarks.machines` |
| Memory with default windows | 0.3.0 | The standard load levels off at 11 to 12 GiB, after 17 minutes. | The same |
| Changing the rules | 0.2.0 | New rules are in force after 1.0 to 8.1 s. A list of a million values takes 6 to 10 s. | `kestrel bench --change-rules 1m` |
| A replay | 0.2.0 | 44 million events per CPU-second at the standard density, and 9 million in quiet history | `python benchmarks/history.py` |
| A replay from a bucket | 0.2.0 | 4, 12 and 32 machines replay 55, 163 and 453 million events a second. Extrapolated, 90 days take 100 minutes on 32. | `python -m benchmarks.scale_out` |
| Breakdowns | 0.2.0 | One core scans 35 to 47 million events a second by `publisher`, and 4 to 5 million by `ip` or `user`. | `python benchmarks/breakdown.py` |
| Import | 0.2.0 | One core converts 1,060,000 events a second from NDJSON, 835,000 from Parquet and 579,000 from CSV. | `python checks/import_speed.py` |
| Kafka | 0.3.0 | `kestrel consume` sends about 200,000 events per CPU-second, and 125,000 with a mapping flag. | `python -m benchmarks.kafka` |
| Invoices | 0.2.0 | A month's invoices for 12,000 advertisers take 15 s on three nodes. | |

### Readers

In 0.3.0, six nodes answered 24,000 polls a second with a p99 of 66 ms, at about 13,500 per CPU-second. When 24,000 readers connected within 3 s to three nodes on three cores,
freshness was 0.8 to 0.9 s in five runs, and 2.3 s in a sixth (`python -m benchmarks.front readers`).
