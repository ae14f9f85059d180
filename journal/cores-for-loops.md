# What a turn waits for on a few machines

**Problem.** Three 4-core machines fell behind at 600,000 to 800,000 events/s, and six at the peak, while a fifth of their cores idled.
A sender of the ruler has one request in flight, so the load is carried only while a request takes under 250 ms.

## Method

These machines drift by 30% within minutes, so runs in turn can't show a gain of 10%. Instead all nodes of one overloaded cluster changed
designs together, each second, and a regression gave each factor's share (`experiments/switching`). Senders dropped what was 1 s old, so the
queue stayed short, and the rate saved was the capacity. **Counts were not checked in these runs.** Machines were EPYC family 26.

My first runs compared whole variants for 2 or 3 s each. They seemed to show gains of 12 to 16% from Reno, a shorter linger and staggered turns.
With each factor drawn independently, all three vanished on three machines.

## The limit

Each gateway timed the part of a turn that was answered last. On three machines at about 830,000 events/s, in ms:

| Waiting for the turn | Decoding | To the leader and back | Other gateways | Commit | of which a sync | Fold | Answers |
|---|---|---|---|---|---|---|---|
| 38 | 14 | 56 | 15 | 100 | 13, and 3 in the disk | 4 | 2 |

So four hops between nodes take about 140 ms, where an idle one takes 1. Two queues cause that:

- **For a core.** A node's loop ran for 51% of the time and waited for 31%, with 0.7 of the four cores idle on average. Work comes in bursts,
  and the machine's virtual network runs at niceness -10.
- **In the virtual network.** With loops at real-time priority, their wait for a core fell to 1%, but TCP's own round trip rose from 20 to 31 ms.
  The last part still took 165 ms for its hops and commit.

Behind both is CPU. At the peak, each of six machines gave 1.3 cores to its nodes, 1.0 to the network, 0.3 to serving and 0.25 to steps, and its host
withheld 0.25. Perfect scheduling could add about a fifth. The targets need fewer cycles and packets for each event, or a real network.

## Designs

The change in events saved a second, in percent, with its standard error:

| Design | 3 × 4 cores | 6 × 4, the peak | 24 × 2, with 24 leaders | |
|---|---|---|---|---|
| **The node's session at niceness -10** | +9.0 ± 2.9 | +7.9 ± 3.4 | +22.5 ± 3.8 | Kept |
| **A linger of 50 ms, never 100** | +1.4 ± 2.9 | +10.6 ± 3.9 | -2.9 ± 3.7 | Kept below 20 leaders, unless events are being shed |
| Leaders don't wait for other gateways | +1.5 ± 3.6 | | -2.0 ± 4.6 | |
| The same, with gateways' turns staggered | +2 | +1.8 ± 3.6 | +3 | |
| Files are copied at 40 MB/s at most; 20 on the small machines | -0.2 ± 2.9 | | -6.1 ± 3.6 | |
| Reno between nodes, in place of BBR | +1.1 ± 2.8 | | | |
| No window | -1.6 ± 2.9 | | | |

Niceness -20, real-time priority and a core pinned for each loop did no better than -10, in seven or eight spells each. They move the queue into the network.

**Why the session.** Each node is a session of its own, and Linux shares cores between sessions first (autogroups, in sched(7)). A thread's niceness then
counts only against its own node's workers. `kestrel machine` therefore writes the session's niceness, if its limits allow. Where a control group has
the CPU controller, sessions don't count and nothing changes. I did not measure `CPUWeight` there.

**Why the linger.** A request that is answered 10 ms after a turn waits for the next. With turns of 100 ms, a trip of 210 ms thus takes 300, which is
more than a sender has. Doubling the linger whenever a turn was slow added delay just when senders were short of time.

## Busy dashboards

Six machines with 12,000 dashboards were 75 to 85% busy: 1.05 cores for nodes, 0.62 for serving and 1.1 for the network, at 50,000 packets a second each.
A fetch took 45 ms, and the last part of a turn 134. So this is the same limit. One run of 48 s changed designs every 2 s:

| Design | Spells | A turn, ms | A fetch, ms | Polls' p99 in the median second, ms |
|---|---|---|---|---|
| As it was | 8 | 134 | 51 | 352 |
| **The session at niceness -10** | 6 | 83 | 33 | 211 |
| Serving processes at their node's niceness | 4 | 183 | 56 | 542 |
| Both | 6 | 108 | 39 | 311 |

Serving first loses, even for polls, since each poll waits for a leader's loop. Conditional requests cut bytes and not packets, and
[were measured earlier](runs-of-0.3.0.md): polls' p99 went from 454 to 391 ms.

## The result

One run each of commit `0d889fa` under the ruler, for 30 s after a warm-up of 10. The runs of 0.2.0 came next on the same machines, and were not checked.

| Machines | Offered | Saved a second | Freshness p99 | Counts | 0.2.0 |
|---|---|---|---|---|---|
| 3 × 4 | 800,000 | 687,000 | 7.9 s | Right | 600,000; 12 s |
| 3 × 2, no replay | 330,000 | All | 1.8 s; 0.80 s on other machines with `a4325ab` | Right | 293,000; 4.4 s |
| 24 × 2, no replay | 1,700,000 | 1,639,000 | 7 s | No score | |
| 6 × 4, 44 s, one machine frozen for 14 | 1,200,000 | 945,000 | 5 s before the freeze, then 14 s | No score | |
| 6 × 4, busy dashboards | 400,000 | All | 0.64 s; polls 538 ms, all answered | Right | |

The two runs without a score had no wrong count, but their pending events were not saved in the 22 s allowed. At the peak, a host withheld 27% of one machine. Both that run and the one on 24 machines
began 3 to 4 s behind, from their warm-up. The 24 made 5 moves, where earlier runs had made over 20.

So the gains within a run are real, but smaller than the difference between two sets of machines: others had saved 750,000 to 900,000 on three machines, and 1.25 million on six. Every target is still missed.
