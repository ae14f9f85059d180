# The figures of 0.3.0 and 0.4.0

These sections were on the performance page until 0.5.0. The machines are AMD EPYC virtual machines with Python 3.11, and a list gives every run.
Every count was right, except in runs marked †: those fell so far behind that pending events were not saved before the check, and have no score.
Figures of 0.3.0 are of commit `0d889fa` unless stated, under 0.2.0's generator.

## The standard load

400,000 events/s, 2,000 streams, 100 queries a second and a replay, on six nodes of one idle 32-core machine. Three runs of 90 s of
`python -m benchmarks.front standard` on commit `aca1785`, in turn with 0.3.0, and under its generator:

| | 0.4.0 | 0.3.0 |
|---|---|---|
| Freshness p99 | 200 to 210 ms | 198 to 206 ms |
| Acknowledgement, median | 51 to 55 ms | 51 to 54 ms |
| Acknowledgement p99 | 88 to 94 ms | 84 to 95 ms |
| Saved events per CPU-second, without the replay's workers | 110,000 to 118,000 | 118,000 to 133,000 |
| Events replayed a second | 17.4 to 19.0 million | 18.3 to 19.7 million |
| Closed to exact; pending to saved, p99 | 0.9 to 1.0 s; 10.4 s | 1.0 to 1.1 s; 10.3 to 10.5 s |
| Reading an hour; 90 days, p99 | 50 to 56 ms; 49 to 60 ms | 46 to 58 ms; 42 to 54 ms |
| Memory at the end | 5.4 to 5.5 GiB | 5.2 to 5.4 GiB |

[The ledger](ledger.md) divides 0.3.0's CPU time by stage. No stage
is near its floor but the small workers. Without a replay, the earlier commit `ae5fdc0` saved 0.94 times 0.2.0's events per CPU-second, at half the load.

## Overload

0.3.0, under the loads of `python -m benchmarks.front`. 0.2.0 ran on other machines of the same family, and not in turn.

| Load | Target | 0.3.0 | 0.2.0 |
|---|---|---|---|
| `waiting`: one connection's requests a second, beside others | 40 | 137, 115, 133 | 6.6, 6.8, 6.6 |
| `turn`: CPU for one turn of six nodes | 8 ms | 31, 29, 32 ms: **missed** | 59 ms, in turn |
| `overload`: thousands saved a second on one core, at four times its capacity | 90% of capacity | 134, 188, 152, or 96% and more | 88, 75, 121 |
| `spike`: until the last failed attempt; until a light sender is served normally | 5 s | 4, 3 s; 3.2, 2.0 s | Light sender: 25, 12, 9.1 s |
| `backlog`: live senders' p99 | 1 s | 1.2, 0.61, 0.72 s: **missed** once | 13, 15, 15 s |
| `large-streams`: others' freshness p99 | 400 ms | 186, 188, 188 ms | 2.2, 1.7, 1.6 s |
| `stalled`: the slowest batch | | 0.04 s | 25 s |

`spike` and `backlog` ran just before `0d889fa`, with the same controls. They depend on the core's speed. On a fully busy machine, an earlier commit took 18 to 20 s and 5 to 11 s.

### Backlogs

These ran beside 0.4.0, or in turn with it, on a busy Xeon virtual machine whose cores varied in speed by up to 1.7 times.

| Thousands of events saved a second | 0.3.0 | 0.4.0 |
|---|---|---|
| `benchmarks.backlog --cores 1`: 1,000 senders of 280 KB | 282, 150, 297 | 21, 19, 21 |
| The same with `--events 6500 --senders 300`: bodies of 1.8 MB | 197, 272, 280 | 8, 17, 7 |

The journal has the runs of [backlogs](admitting-long-bodies.md) and of [TLS](tls-in-the-node.md).

## Readers

These figures are of 0.3.0. Polls alone, 24,000 a second on six nodes, cost a CPU-second for each 13,100 to 13,900. That is 1.25 times 0.2.0's 10,800 to 11,100 in turn, against
a target of 1.5: **missed**. Their p99 is 66 ms, and was 37.

Three nodes on three cores take 100,000 events/s with an acknowledgement p99 of 75 to 85 ms. Then 12,000 streams and 12,000 pollers connect within 3 s:

| | Target | Five of six runs | The sixth | 0.2.0, on another machine |
|---|---|---|---|---|
| Saved a second | | All | 96,000 | 40,000 to 47,000 |
| Acknowledgement p99 | 1.5 times | 97 to 124 ms | 1.6 s: **missed** | 22 s |
| Polls answered a second, of 24,000 | | All, at a p99 of 1.4 to 2.9 s | 1,100 | 1,400 |
| Freshness p99 | 3 s | 0.8 to 0.9 s | 2.3 s | |

On slower cores, the readers time out before they are all in, and keep reconnecting. [The journal](storm-of-readers.md) has the commits.

## Separate machines

Runs of `python -m benchmarks.machines` on 0.3.0, once each, for 30 s, with one node for each two cores and no seeded history. These machines (family 26) talk through
tunnels that take a quarter of their CPU, and their speed differs by 30%. **Every target in this section is missed.**

| Machines | Offered a second | Target | 0.3.0, with freshness p99 | 0.2.0, next on the same machines |
|---|---|---|---|---|
| 3 × 4 cores | 800,000 | About a million within 1 s | Saves 687,000; 7.9 s | Saves 600,000; 12 s |
| 6 × 4 cores, busy dashboards | 400,000 | 400 ms; polls 150 ms | 638 ms; 538 ms, all answered | |
| 6 × 4 cores; then one frozen | 1,200,000 | 400 ms; 1.5 s | Saves 945,000†; 5 s; 14 s | |
| 3 × 2 cores, no replay | 330,000 | | Saves all; 1.8 s | Saves 293,000; 4.4 s |
| 24 × 2 cores, no replay | 1,700,000 | 1 s at 7 times the load of three | Saves 1,639,000†; 7 s | |

0.2.0's counts were not checked in these runs. 24 machines save five times what three do. 96 machines save little more than 24, and
[less than under 0.2.0](fewer-leaders.md). A request waits for its slowest partition, and each of its four hops waits for a core.

### A bad machine

0.3.0 at commit `ae5fdc0`, in turn with 0.2.0 on three sets of six 4-core machines in three zones, at the standard load. Each fault is real, and lasts 25 s. The figure is freshness p99 in the worst 10 s.

| Fault | Target | 0.3.0 | 0.2.0 |
|---|---|---|---|
| A delay of 150 ms | 0.6 s | 0.70, 0.75, 0.64 s | 1.2, 0.90, 1.2† s |
| A disk at 100 operations and 20 MiB a second | 0.5 s | 0.62, 1.2, 0.69 s | 0.47, 1.3, 0.95† s |
| A freeze | 1 s | 1.7, 1.3, 1.7 s | 3.8, 1.8, 3.2† s |
| A zone cut off | 1.5 s | 1.54, 1.58, 1.51 s | 2.0, 1.6, 7.8† s |
| 3% loss | None | 0.34, 0.32, 0.37 s | 0.84, 0.40, 0.50† s |
| 24 busy loops | None | 0.26, 0.67, 0.28 s | 1.0, 0.30, 4.6† s |

From 10 s after a fault began, freshness was under 0.7 s, and no stream broke.

## Memory and restarts

Ten nodes of 0.3.0 on five 4-core machines took the standard load with default windows for 30 minutes (one run). The windows are full after 17 minutes.

| Minute | 5 | 10 | 15 | 18 | 21 | 24 | 27 | 30 |
|---|---|---|---|---|---|---|---|---|
| Memory in all, with shared pages counted once on each machine, GiB | 7.6 | 9.2 | 10.4 | 11.9 | 11.3 | 11.5 | 11.0 | 11.1 |
| Freshness p99, ms | 223 | 239 | 254 | 298 | 407 | 242 | 249 | 254 |

Memory then stays at 10.9 to 11.9 GiB, against a target of 11: **missed**. 0.2.0 took 13.5 GiB on one machine, where all nodes share their libraries. Freshness was over
260 ms in two of the 30 minutes. In 0.2.0, new events were fresh again 3.4 to 5.9 s after all nodes were killed; that was not measured again.

## Sizing

This advice rests on the runs of 0.3.0 above. At its limit, a 4-core machine saves about 230,000 events/s. For each event it spends 9 µs in Kestrel and 4.7 in its tunnel, moves 0.16 packets and 940 bytes,
and writes 290 bytes. A plain network should leave more.

**Plan 80,000 events/s for each 4-core machine, and add one machine.** At that load, freshness was under 0.32 s from 10 s after a machine froze. At 160,000
for each remaining machine, it stayed at 2 to 9 s.

| Peak, events/s | 4-core machines, one of them down | Basis |
|---|---|---|
| 160,000 | 3 | Extrapolated. At 400,000, three fell 2.8 s behind. |
| 400,000 | 6 | Measured |
| 800,000 | 11 | Extrapolated |
| 1,200,000 | 16 | Extrapolated. Beyond a few dozen machines, choose faster ones, and make only a third of the nodes gateways. |
