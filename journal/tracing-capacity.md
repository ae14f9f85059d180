# Why runs near capacity failed with CPU to spare

**Problem.** Plain HTTP failed at 507,000 events/s with 0.4 of three cores unused. We suspected a regression, or [a control that oscillates](cost-of-requests.md).

**In the traced runs, the spare CPU was time spent waiting for the disk,** which clusters side by side shared. I found no regression, and changed nothing in the nodes. The three targets stay missed.

All runs were on 32-core EPYC virtual machines of family 25. `experiments/front/by_second.py` prints the trace.

## The trace

Four clusters ran at once on one disk, for 60 s, on commit `4b221556`. This one was offered 520,000 events/s in plain HTTP. A window closes at second 10.

| Second of the minute | 52 | 54 | 57 | 2 | 8 | 10 | 14 | 20 |
|---|---|---|---|---|---|---|---|---|
| Cores idle | 0.27 | 0.66 | 0.08 | 0.09 | 0.03 | 0.03 | 0.03 | 0.05 |
| Cores waiting for the disk | 0.04 | 0.10 | 0.49 | 0.60 | 0.54 | 0.55 | 1.51 | 0.09 |
| One node's oldest turn in flight, ms | 15 | 12 | 159 | 294 | 146 | 450 | 902 | 171 |
| Its strain | 0.3 | 0.1 | 0 | 0 | 0.5 | 0 | 0 | 1 |
| Freshness p99, s | 0.55 | 0.48 | 0.57 | 0.79 | 2.8 | Given up | Given up | 2.7 |

- **All four fell behind within the same few seconds,** 0.4.0 at 460,000 among them. So clusters side by side on one disk don't measure capacity. I presume that this also spoiled the earlier rounds.
- **Slow syncs limit the rate.** Each of 3,000 senders has one request of 33 events in flight. At 520,000 a second, a request must therefore take under 190 ms.
- **Strain does oscillate,** between 0 and 1 every few seconds. It also falls while the disk stalls, so streams may speed up just before the backlog needs the CPU.
- **Under TLS, the CPU is the limit.** At 480,000, each loop ran for 60 to 80% of the time, and the cluster was a second behind before any stall.
- Garbage collection took under 0.01 cores. Page faults were about 2,000 a second for each node, with bursts of 12,000.

## Variants

One run each, with every count right. None was carried. The stalls decided them, so they give no gain for any lever.

| Offered | Variant | Result |
|---|---|---|
| 520,000 | As it is | 0.3 to 1.1 s before the stall |
| 520,000 | Strain always full | 0.7 to 0.8 s before it; 5.11 µs an event |
| 520,000 | Also no balancing, no trimming of the heap, and steps at niceness 15 | The same; 5.13 µs |
| 580,000 | The same with balancing | 0.65 to 1.0 s for 25 s, and then behind, with the CPU full |
| 460,000; 440,000 | 0.4.0 | 2.3 and 1.3 s over the run; 5.75 and 6.09 µs |

**Three more prototypes have no result.** One lets strain fall only slowly, one keeps steps at idle priority for longer, and one slows streams to 450 ms at most.
They are in `experiments/front/sitecustomize.py`. The host stole over half of their first round's time, and the later rounds' output was lost. Holding strain would also delay the return to normal after an overload.

In that round the generators were over 50 s late, which is past the 25 s allowed for settling, and the checks listed too few events. Their first lines were lost too.
A generator that I then starved on purpose gave the same list, after lines that named unfinished and pending events. The script now prints those first lines only.

## With a closing in each run

`python -m benchmarks.capacity RATE --duration 40s --start-at TIME`, from second 45 of a minute, on commit `6d5bc96d`. Every count was right. **The host stole too much for a ratio.**
Cells have thousands offered and saved, freshness p99, and the share of the nodes' time that was stolen. **Bold** is carried. A dash means that events were given up.

| Round | 0.4.0, plain | 0.5.0, plain | 0.5.0, TLS | 0.4.0, 1.2 KB | 0.5.0, 1.2 KB |
|---|---|---|---|---|---|
| 1 | 480, 476; 3.3 s; 9% | 560, 450; -; 11% | 450, 201; -; 13% | 120, 80; -; 12% | 160, 123; -; 9% |
| 2 | 422, 175; -; 33% | 560, 167; -; 34% | 450, 302; -; 4% | 120, 105; -; 4% | 141, 106; -; 7% |
| 3 | 422, 360; -; 11% | 560, 390; -; 11% | 396, 284; -; 11% | 106, 88; -; 12% | **124**, 123; 0.63 s; 0% |
| 4 | 422, 422; 2.0 s; 4% | 560, 564; 2.3 s; 4% | 396, 395; 1.07 s; 3% | 106, 105; 2.1 s; 3% | **131**, 131; 0.53 s; 0% |

The first two columns ran at once, and so did the next two. The last ran alone, which favours it. With at most two clusters, the disk held up no more than 0.13 cores on average.

## What is left, in order

1. Repeat that ladder on a quiet host, one cluster at a time.
2. Time the three prototypes. At 580,000, a core was idle in some seconds, and in others each loop waited for one 30% of the time. I take the latter for steps.
3. TLS costs a fifth more CPU at the standard load, all of it in the nodes' own processes.
