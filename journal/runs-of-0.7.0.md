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
| **Capacity,** thousands of events/s, with both versions at once | | | | `capacity RATE --tls` |
| Standard shape | 1.4 times: **not shown** | Carried 274; not 292, 307 H, 325. On another machine carried 321; not 360. | Carried 216; not 240, 242 H, 255 | |
| Two events a request | 1.25 times: no limit found | Carried 54 and 60 | Carried 45 and 48, with less room | `--shape tiny` |
| Events of 1.2 KB, data in memory | 1.25 times: not shown | Not 90 H, 100. On another machine carried 85; not 115. | Not 74 H, 82. On that machine carried 63, the most that was tried there on a quiet host. | `--shape fat` |
| **Slow machines,** 1.4 million events/s | | | | |
| The noisy load: saved | All: **missed** once | 95% H, 99.9% | 73% | `noisy` |
| Its freshness, s | Under 1, and twice the quiet run's: **missed** | 3.7 H, 1.55 | 16.1 | |
| Its worst 10 s, s | 1.5: **missed** | 3.9 H, 1.7 | 16.4 | |
| Without noise: saved; freshness; changes of leader | | 99.7%; 1.26 s H; none | Not run | `noisy --slow 0` |
| Under a CPU quota: saved; freshness | As the noisy load: **missed** | 95%; 3.2 s H | Not run | `noisy --kind quota` |
| **Growth:** 1.6 million, half in one advertiser: saved; freshness | 0.5 s: **missed** | 96%; 3.0 s | Not run | `noisy --slow 0 --partitions 6 --rate=1.6e6 --whale 0.5 --senders=6400` |
| **At a reduced load,** on eight cores of a busy Xeon | | | | |
| The worst second when a node is killed, s | No worse | 0.55, 0.65, 0.71 | 0.75, 0.66, 0.88 | `compare --kill-at` |
| Fresh again after all nodes are killed, s | No worse | 1.7, 1.7, 2.0 | 1.7, 1.9, 2.0 | `compare --restart-at` |
| Saved in overload, with twice the capacity offered | 85% at five times | 87, 94% | 99, 87% | `backlog --cores 1 --tls` |
| A live sender's longest wait beside it, s | 1 s | 0.51, 0.50 | 0.44, 0.62 | |
| Fresh again after 3,000 senders reconnect, s | No worse | 1.7 | 1.5 | `reconnect --tls` |
| Others' events within 0.5 s beside a dead partition; a flooded one | No worse | 100%; 100% | 100%; 100% | `neighbours --tls` |
| The worst 10 s of an upgrade from 0.6.0, s | No worse | 0.26 | | `upgrade` |
| Six other shapes: events per CPU-second | No worse | 0.93 to 1.04 times 0.6.0's | | `compare` |
| Regions | No worse | Not measured | | `regions` |

Against the first version, `f05bcfe`, in plain HTTP, 0.7.0 under TLS saves 1.9 times as many events per CPU-second, replays 12 times as fast, and is fresh within 0.24 s instead of 0.41 s (medians).
The standard shape's capacity is about 1.2 to 1.3 times 0.6.0's, from one pair that both carried and two that neither did.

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

- **0.7.0 is no cheaper at this load.** Against 0.6.0's two quiet runs it saves 2 and 8% fewer events per CPU-second. 0.6.0's own runs differ by more than that, but serving takes 0.15 cores more in both pairs.
- **It moves more bytes,** 15 more for each event between nodes and 25 more to disks. Counts don't move with noise, so that is real. [Most of it is the third fold's ids](bytes-of-0.7.0.md).
- **The first version has no TLS,** which favours it. Earlier releases compared with it under each version's own generator, for 60 s. Here it got the same generator and the whole load.
  One line was added to the generator's accounting, so that it knows that version's name for workers (`kestrel.node.worker`) and leaves out the replay's CPU time. Its archive was measured while compactions were unfinished.
- In its second run the first version's streams fell a minute behind, on a quiet host. **Its check then overlapped the first 25 s of 0.6.0's second run,** which is one more reason to distrust that run.

## Capacity

`benchmarks.capacity RATE --tls`, for 90 s with two closings, on two 32-core EPYCs of family 25. Four clusters ran at once, each with three cores for its nodes and five for its generator.
Three shared a disk. **Those with events of 1.2 KB had their data in memory.** Rates are in thousands of events a second, and bold ones were carried.
† marks a run without a score: it fell so far behind that its events were not all settled 25 s after its end, so its counts could not be checked.
A p99 of tens of seconds means that the generator gave events up.

### In turn, with `965f9560`

| Order; withheld, CPU-s; longest sync, ms | Version | Shape | Offered | Saved | Freshness: median; p99, ms | Acknowledgement, median | Cores | Generator's delay, ms |
|---|---|---|---|---|---|---|---|---|
| 1; **655**; 120 | 0.6.0 | Standard | 290 | 102† | | 748 | 2.14 | 20,905 |
| | | Standard | 340 | 103† | | 26,050 | 2.05 | 50,907 |
| | | Two events | 52 | 15† | | 15,487 | 1.72 | 76,634 |
| | | 1.2 KB | 95 | 26 | 51,935; 113,296 | 3,354 | 2.13 | 27,113 |
| 2; 2; 20 | 0.7.0 | Standard | 360 | 353 | 375; 2,138 | 142 | 2.69 | 49 |
| | | Standard | 430 | 401 | 1,649; 40,045 | 1,246 | 2.81 | 741 |
| | | Two events | 64 | 17† | | 21,977 | 1.86 | 50,778 |
| | | 1.2 KB | 115 | 96 | 3,287; 81,451 | 2,746 | 2.95 | 71 |
| 3; 10; 20 | 0.6.0 | Standard | **173** | 173 | 177; 719 | 65 | 2.35 | 14 |
| | | Standard | **187** | 187 | 183; 748 | 67 | 2.38 | 13 |
| | | Two events | **32** | 32 | 150; 638 | 59 | 2.11 | 14 |
| | | 1.2 KB | **59** | 59 | 184; 684 | 71 | 2.53 | 9 |
| 4; 5; 9 | 0.7.0 | Standard | **280** | 280 | 176; 492 | 73 | 2.58 | 14 |
| | | Standard | **305** | 305 | 202; 560 | 83 | 2.60 | 15 |
| | | Two events | **40** | 40 | 133; 330 | 61 | 2.04 | 21 |
| | | 1.2 KB | **80** | 80 | 184; 487 | 74 | 2.65 | 13 |
| 5; 51; 55 | 0.6.0 | Standard | **192** | 192 | 194; 779 | 71 | 2.37 | 14 |
| | | Standard | **197** | 197 | 192; 763 | 72 | 2.40 | 13 |
| | | Two events | **34** | 34 | 148; 625 | 59 | 2.15 | 15 |
| | | 1.2 KB | **63** | 63 | 206; 771 | 82 | 2.56 | 9 |
| 6; 19; 10 | 0.7.0 | Standard | **313** | 313 | 249; 748 | 103 | 2.65 | 17 |
| | | Standard | **321** | 320 | 259; 887 | 110 | 2.67 | 25 |
| | | Two events | **42** | 42 | 154; 522 | 71 | 2.17 | 28 |
| | | 1.2 KB | **85** | 85 | 237; 571 | 102 | 2.75 | 15 |

**These give no ratio, by my mistake.** A search chose each rate from the runs before it. It believed the first, which the host had spoiled, and never tried 0.6.0 near its limit again. 321 over 197 is not a result.

With two events a request, 0.7.0 did not level off at 64: it fell to 17, on a quiet host, with a third of its cores idle and the generator 51 s late. I don't know whether the nodes or the generator began that.

### Both at once, with `bb23a2d7`

So that a bad spell hits both alike, the versions then ran at the same time, and swapped cores from one pair to the next.

| Order; withheld, CPU-s; longest sync, ms | Shape | Version | Offered | Saved | Freshness: median; p99, ms | Acknowledgement, median | Cores | Generator's delay, ms |
|---|---|---|---|---|---|---|---|---|
| 1; 8; 18 | Standard | 0.6.0 | 255 | 255 | 357; 1,030 | 122 | 2.63 | 18 |
| | | 0.7.0 | 325 | 329 | 361; 2,034 | 131 | 2.78 | 56 |
| | Two events | 0.6.0 | **45** | 45 | 237; 887 | 83 | 2.38 | 40 |
| | | 0.7.0 | **54** | 54 | 242; 712 | 91 | 2.52 | 83 |
| 2; 25; 46 | Standard | 0.6.0 | 240 | 240 | 346; 1,522 | 121 | 2.63 | 24 |
| | | 0.7.0 | 292 | 292 | 387; 1,221 | 167 | 2.80 | 42 |
| | 1.2 KB | 0.6.0 | 82 | 68 | 2,664; 96,544 | 1,859 | 2.95 | 186 |
| | | 0.7.0 | 100 | 81 | 3,633; 99,484 | 3,222 | 2.96 | 134 |
| 3; 1; 10 | Standard | 0.6.0 | **216** | 216 | 169; 684 | 63 | 2.36 | 14 |
| | | 0.7.0 | **274** | 274 | 164; 436 | 66 | 2.52 | 16 |
| | Two events | 0.6.0 | **48** | 48 | 192; 763 | 74 | 2.33 | 42 |
| | | 0.7.0 | **60** | 60 | 223; 638 | 91 | 2.51 | 79 |
| 4; **301**; 80 | Standard | 0.6.0 | 242 | 185 | 670; 60,947 | 137 | 2.48 | 2,014 |
| | | 0.7.0 | 307 | 227 | 583; 58,557 | 167 | 2.53 | 3,320 |
| | 1.2 KB | 0.6.0 | 74 | 60 | 677; 59,740 | 160 | 2.64 | 905 |
| | | 0.7.0 | 90 | 73 | 625; 62,178 | 198 | 2.70 | 670 |

- **Standard shape: about 1.2 to 1.3 times, so the target of 1.4 is not shown.** At 1.22 to 1.27 times the rate, 0.7.0 had about 0.6.0's median freshness in every pair. Its p99 was lower in three pairs and twice as high in one.
- **Two events a request:** at 1.2 and 1.25 times the rate, 0.7.0 had the lower p99. That fits the target, but neither limit was found.
- **Events of 1.2 KB:** when both were full, 0.7.0 saved 1.19 and 1.22 times as much. That is under the target.

## Slow machines, and growth

One 32-core EPYC of family 25 ran these in this order, with twelve nodes on one disk, under TLS and with a replay, for 60 s. 0.7.0 was `bb23a2d7`.
The command was `python -m benchmarks.noisy --generator ../old/.venv/bin/kestrel --settle 40s`. **There was time for six runs, and not for three of each.**

| Version | Load; seed | Saved, million/s | Freshness: median; p99, s | Worst 10 s: the largest; the others | Changes of leader | Millions replayed a second | Cores | Generator's delay, s | Withheld, CPU-s | Longest sync, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.7.0 | Noisy; 51 | 1.330 | 1.27; 3.67 | 3.10; 3.86 | 8 | 4.7 | 15.0 | 0.32 | 49 | 81 |
| 0.7.0 | No noise; 51 | 1.396 | 0.21; 1.26 | 1.30; 1.51 | 0 | 11.5 | 15.0 | 0.95 | 82 | 70 |
| 0.6.0 | Noisy; 51 | 1.027 | 6.55; 16.1 | 16.2; 16.4 | 0 | 4.8 | 10.4 | 0.04 | 1 | 31 |
| 0.7.0 | 1.6 million, half in one advertiser, from six partitions; 59 | 1.542 | 0.22; 2.97 | 3.60; 3.46 | 0 | 7.9 | 14.5 | 0.28 | 12 | 121 |
| 0.7.0 | A quota; 52 | 1.330 | 0.52; 3.22 | 3.25; 3.46 | 19 | 5.4 | 14.1 | 0.90 | 59 | 240 |
| 0.7.0 | Noisy; 60 | 1.399 | 0.25; 1.55 | 1.58; 1.72 | 10 | 7.4 | 14.4 | 0.19 | 20 | 92 |

- **Every target here is missed.** With the same seed, 0.7.0's p99 was under a quarter of 0.6.0's, although the host took more from it.
- The run without noise is a poor base for "twice": its generator was 0.95 s late.
- **In all five runs of 0.7.0, freshness was at most 0.52 s in each of the first 16 seconds, and then rose,** with or without noise. Second 16 is when the generator activates its replay.
  Where there is noise, other nodes also become slow in second 15. I did not trace it.
- At 1.6 million, the p99 rose without a pause from 0.5 s in second 47 to 3.7 s at the end. The minute closes in second 35, and the disk then took 450 to 670 MB/s. The run doesn't show whether it would have recovered.
- Memory at the end was 19 to 21 GiB. 0.6.0 had 13 GiB, and had saved a quarter less.

Not run: competing processes, other slices, noise with half in one advertiser, ten quiet minutes, and all nodes equally slow.

## What must not get worse

There was no time left for these on a quiet machine. They ran at a reduced load, on eight cores of their own, on an Intel Xeon whose other cores and disk were busy. So they compare the versions, and no more.
0.7.0 was `700c2cf9` in each first run, and `965f9560` in later ones and for the shapes. The host withheld at most 2 CPU-seconds from any of them.

| Run | Flags | 0.7.0 | 0.6.0 |
|---|---|---|---|
| Kills, in turn: the worst second after one, ms | `compare --scale 0.25 --seconds 45 --kill-at 5 --restart-at 20 --history 0 --no-replay --start-at now --warm-up 5s` | 554, 651, 712 | 748, 664, 878 |
| Until a new connection's events stay fresh after all are killed, s | | 1.7, 1.7, 2.0 | 1.7, 1.9, 2.0 |
| The load's worst 10 s, with its reconnecting, s | | 3.6, 3.1, 4.2 | 4.9, 3.3, 4.9 |
| The generator's delay, s | | 1.4, 1.2, 1.9 | 2.8, 1.5, 2.5 |
| Overload, both at once: thousands saved a second from 30; 90; 1,500 senders | `backlog --cores 1 --tls --events 1000` | 208; 305; 266, and 269; 326; 306 | 270; 321; 317, and 256; 359; 312 |
| Offered, over the capacity | | 2.4, 1.9 | 2.4, 1.9 |
| Normal again after, s | | 0, 0 | 0, 0 |
| Reconnecting, in turn: fresh again after, s | `reconnect --tls --rate 150000 --group X25519` | 1.7 | 1.5 |
| Beside a dead partition, with each version's own client: p99; worst, s | `neighbours dead --tls` | 0.35; 0.42 | 0.34; 0.38 |
| Beside a flooded one | `neighbours flood --tls` | 0.22; 0.36 | 0.28; 0.35 |
| An upgrade in plain HTTP, finished in 71 s: p99; worst 10 s of the largest; of the others, ms | `upgrade --scale 0.25 --seconds 110 --seeding 45 --history 1e6` | 188; 265; 198 | |

**On one core with large bodies, 0.7.0 saved less in five of six pairs.** Its best was 5 and 9% lower. Two rounds on a busy machine can't tell that from noise.

The shapes ran once each, both versions at once on four cores each, with `compare --nodes 3 --seconds 30 --history 0 --no-replay`. Each cell has 0.7.0, then 0.6.0.

| Shape | Thousands of events per CPU-second | Freshness, ms | Bytes between nodes | Bytes to disks |
|---|---|---|---|---|
| `--scale 0.06 --batch 2` | 31.9; 30.7 | 137; 134 | 276; 273 | 318; 304 |
| `--scale 0.2 --batch 10000` | 92.0; 96.6 | 198; 188 | 272; 248 | 323; 295 |
| `--scale 0.04 --extra-bytes 4000` | 9.7; 9.7 | 190; 183 | 5,927; 5,891 | 11,285; 11,140 |
| `--scale 0.1 --resent 3` | 36.5; 37.8 | 144; 138 | 804; 798 | 970; 949 |
| `--scale 0.2 --too-late 0.3 --too-late-by 3h` | 86.6; 93.3 | 188; 190 | 276; 261 | 309; 290 |
| `--scale 0.2 --whale 0.8 --whale-moves 20s` | 98.1; 100.2 | 194; 190 | 204; 199 | 239; 230 |

Not run: other ids, a million campaigns and floods of clicks.

**Regions have no figure.** Two runs of `regions --seconds 50 --lose-for 15 --scale 0.2`, both with 0.6.0's nodes, had not ended after my limit of 300 s, so 0.7.0's turn never came.
My guess is that so small a load has too few generator processes to check 12,000 advertisers across the delayed links in time. I did not confirm it.
