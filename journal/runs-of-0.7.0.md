# The runs of 0.7.0

These are all the runs behind 0.7.0's figures on one machine. The generator was 0.6.0's (`0b882bef`) unless a row says otherwise, and every version ran on Python 3.11.7.
Freshness and other times are the p99 unless stated. *Withheld* is the CPU time that the host took from the virtual machine in the measured time. Every count was right unless a row says otherwise.

## Summary

A list has each run in order. **H** marks a run from which the host withheld over 30 CPU-seconds. The commands run with 0.6.0's interpreter, as [the manual](../docs/benchmark.md#comparing-versions) says.

| Figure | Target | 0.7.0 | 0.6.0 | Command: `python -m benchmarks.` |
|---|---|---|---|---|
| **The standard load,** under TLS | | | | `compare OLD . --rounds 3` |
| Freshness, ms | No worse | 239, 239, 230 | 254, 357 H, 242 | |
| Its worst 10 s: the largest advertiser | No worse | 310, 287, 247 | 254, 415 H, 265 | |
| Its worst 10 s: the others | No worse | 259, 284, 242 | 265, 419 H, 257 | |
| Acknowledgement, median, ms | No worse | 67, 67, 65 | 72, 94 H, 64 | |
| Thousands of events per CPU-second | No worse | 86, 87, 88 | 87, 72 H, 96 | |
| Bytes for each event: between nodes | No worse | 296, 293, 295: **5% worse** | 281, 278, 279 | |
| To disks | No worse | 360, 358, 360: **8% worse** | 337, 325, 339 | |
| In the archive | No worse | 36.9 in each | 36.9, 37.0, 36.9 | |
| Millions replayed a second | No worse | 16.2, 16.5, 16.4 | 15.6, 11.6 H, 17.6 | |
| Closed to exact, s | No worse | 1.19, 1.17, 1.06 | 1.21, 1.49 H, 1.25 | |
| Memory, GiB | A quarter more | 7.3, 7.2, 7.1: 24% more | 5.8, 5.7, 6.0 | |

Against the first version, `f05bcfe`, in plain HTTP, 0.7.0 under TLS saves 1.9 times as many events per CPU-second, replays 12 times as fast, and is fresh within 0.24 s instead of 0.41 s (medians).

## The standard load

An otherwise idle 32-core AMD EPYC of family 25 ran three rounds of the first version, 0.6.0 and 0.7.0 (`d12287f9`). The load is that of `kestrel bench --tls --nodes 6`, and every run had a new seed.
`d12287f9` is from before the last work on messages between nodes (`0541eb76` to `7cc028cb`).

    ../old/.venv/bin/python -m benchmarks.compare ../first ../old . --rounds 3

| Rounds 1, 2, 3 | The first version, plain HTTP | 0.6.0, TLS | 0.7.0, TLS |
|---|---|---|---|
| Freshness, median, ms | 142, 172, 137 | 140, 167, 130 | 133, 133, 130 |
| Freshness, ms | 407, 39,646, 383 | 254, 357, 242 | 239, 239, 230 |
| Worst 10 s: the largest advertiser | 2,773, 59,606, 905 | 254, 415, 265 | 310, 287, 247 |
| Worst 10 s: the others | 507, 54,598, 533 | 265, 419, 257 | 259, 284, 242 |
| The worst second | 677, 60,340, 1,094 | 292, 554, 289 | 323, 375, 259 |
| Acknowledgement, median, ms | 94, 133, 90 | 72, 94, 64 | 67, 67, 65 |
| Acknowledgement, ms | 379, 507, 354 | 137, 259, 126 | 129, 121, 112 |
| Refused, % | 0.046, 0, 0.005 | 0 | 0 |
| Thousands of events per CPU-second | 45.6, 45.5, 47.7 | 87.3, 71.5, 95.9 | 85.5, 87.1, 88.3 |
| Cores: nodes | 5.69, 5.81, 5.37 | 3.55, 4.35, 3.15 | 3.47, 3.39, 3.36 |
| Cores: serving | In other workers | 0.38, 0.47, 0.33 | 0.52, 0.51, 0.50 |
| Cores: steps | 1.10, 1.07, 0.96 | 0.40, 0.48, 0.36 | 0.40, 0.40, 0.40 |
| Cores: the replay | 1.50, 1.16, 1.62 | 1.83, 1.59, 1.81 | 2.04, 2.03, 2.04 |
| Millions replayed a second | 1.3, 1.0, 1.5 | 15.6, 11.6, 17.6 | 16.2, 16.5, 16.4 |
| Closed to exact, s | 3.1, 48.9, 3.5 | 1.21, 1.49, 1.25 | 1.19, 1.17, 1.06 |
| Pending to saved, s | 12.3, 12.9, 12.2 | 10.6, 10.9, 10.4 | 10.5, 10.5, 10.5 |
| Reading an hour, ms | 2,858, 14,440, 932 | 97, 242, 91 | 94, 90, 81 |
| Reading 90 days, ms | 2,829, 14,440, 990 | 95, 230, 79 | 100, 94, 81 |
| Bytes for each event: between nodes | 696, 701, 703 | 281, 278, 279 | 296, 293, 295 |
| To disks | 750, 761, 761 | 337, 325, 339 | 360, 358, 360 |
| In one copy of the archive | 41, 35, 50 | 36.9, 37.0, 36.9 | 36.9, 36.9, 36.9 |
| Memory at the end, MiB | 7,583, 7,387, 7,404 | 5,945, 5,809, 6,163 | 7,476, 7,377, 7,281 |
| The generator's delay, ms | 10, 10, 9 | 17, 55, 13 | 18, 19, 16 |
| Withheld, CPU-s | 11.9, 1.7, 0.8 | 0.5, 51.2, 0.2 | 0.8, 0.7, 1.0 |
| The longest sync, ms | 21, 45, 39 | 18, 27, 20 | 11, 73, 10 |

- **0.7.0 is no cheaper at this load.** Against 0.6.0's two quiet runs it saves 2 and 8% fewer events per CPU-second. 0.6.0's own runs differ by more than that, but serving takes 0.15 cores more in each pair.
- **It moves more bytes,** 15 more for each event between nodes and 25 more to disks. Counts don't move with noise, so that is real. I did not trace it.
- **The first version has no TLS,** which favours it. Earlier releases compared with it under each version's own generator, for 60 s. Here it got the same generator and the whole load.
  One line was added to the generator's accounting, so that it knows that version's name for workers (`kestrel.node.worker`) and leaves out the replay's CPU time. Its archive was measured while compactions were unfinished.
- In its second run the first version's streams fell a minute behind, on a quiet host. **Its check then overlapped the first 25 s of 0.6.0's second run,** which is one more reason to distrust that run.
