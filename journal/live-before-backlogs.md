# Live events before backlogs, and cheaper crowds

**Problem.** In 0.6.0 live events waited 3.4 s beside another sender's backlog, a crowd got from 55% of the capacity, and the controls of load kept growing.

All real runs had three nodes on one core of a busy virtual machine, whose cores share real ones. One run's speed differed from the next by up to half, so only pairs that ran at once are compared.
A probe, which was not kept, logged each gateway's turns, window and credit, and sampled its stack.

## Live events beside a backlog

The script has 450 ad servers, each with one request in flight and 250 ms for it. Beside the backlog an answer took 0.2 to 0.35 s, and a turn came every 100 ms. So they fell behind without end, though almost none was refused.
I had expected refusals, or the fair queue, to be the cause.

| Change | Why | Its gain by itself |
|---|---|---|
| While short bodies are an eighth of the work and CPU is short, long ones get half the window, and no floor but one body | 3 to 6 MB of them were in flight at each gateway | In the model, from over 1 s to 0.5 s (`tests/gateway/test_live_beside_a_backlog.py`) |
| Waiting long bodies prevent turns of 100 ms | The backlog raised the level of overload, and its connections made the live senders look idle | Not timed apart |
| Credit is waived for logs that are no slower than the others, while the gateway is short of CPU and most logs are slow | The backlog's first second made every log slow. Credit was cut, and each refused live sender rested for over a second. | See the runs |

| Code | Cores | The live senders' longest wait in each run, s |
|---|---|---|
| Before | Its own | 5.6, 5.9 |
| The first two changes, with credit waived only while most credits are cut | Its own | 0.7, **1.9**, 0.8 |
| Credit waived by the log | Its own | **1.9**, 0.6 |
| That, with a window for long bodies that was a third wider | Its own | **1.9**, **1.7** |
| That, with the waiver kept for 2.5 s, and no place at all while live events are late | Shared with other programs | 0.9, **6.9**, **3.9**, **3.1**, **2.3** |
| The narrower window again | Shared | **1.3**, **6.0**, 1.0 |
| With one place at least | Its own | 0.8, **2.6**, 0.6, 0.7 |
| **As kept,** yielding only to frequent senders | Shared | 0.5, 1.0 |

Three of the four waits of 1.7 to 1.9 s were refusals in the backlog's first seconds, followed by the sender's rest. None of the last six runs refused a live request beside the backlog.
In the one of 2.6 s, the live load alone took 70% of the core. Answers then took 0.3 to 0.4 s for the backlog's first 6 s, with one long body in flight, while its 1,200 connections opened. **So 1 s is met in five of those six.**
On shared cores the live load alone can fill what is left of the core, and the script's generator is starved too. Leaving long bodies no place at all showed no gain, and could starve them, so it was taken out.

**The cost:** the backlog drains more slowly. It had not ended after 30 s, against 25 and 28 s before, when it took that capacity from the live senders.

**My first rule made bug 380 worse.** In its script, senders that have caught up send one short body a second. Those were over an eighth of the work, so the backlog got one body at a time, in turns too small to be efficient.
Long bodies now yield only while short ones come at least 1.5 times a second on a connection. These ran in pairs on shared cores:

| Thousands saved a second, from 30 to 70 s after the spike began | With the rule | Without any |
|---|---|---|
| The first rule | 133 | 187 |
| As kept | 213 | 215 |

That script still failed in all five runs, on cores that never reached the 272,000 a second that it needs for long. From its 80th second, answers took over a second with or without the rule, which I did not trace.

Since then, long bodies yield [only if they are a backlog](bugs/bug-1581-steady-long-bodies-became-a-backlog.md). The runs above were made before that.

**Not covered:** a backlog in bodies of up to 64 KiB. By size, rate and token it looks like more live senders, so it shares their window.

## A crowd's share of the capacity

A refusal of a long body costs about 105 µs, and one of 64 KB about 58 µs. Saving those costs 3,300 and 660 µs. Each sender comes back after its refusal, so their number and the time for which each is held fix the cost.

| Change | Its gain by itself |
|---|---|
| With over 100 waiting, a 429 comes after up to 0.775 s, less the loop's recent stalls, in place of 0.5 s | With bodies of 320 KB, 1,500 refusals a second against 2,160 |
| That, and no look at the window for each head | Refusing fell from about 30% of the loop's samples to 17% |
| In a lasting overload, a refused body over 16 KiB is not searched for its lines ([taken out again](bugs/bug-1580-refusals-without-lists.md)) | 3.4% of the loop's samples |
| The window takes the greater of its opening and its doubling, not their product | The most in flight, as a mean over 2 s, fell from 17 to 11 MB. Its effect on throughput was within the noise. |

`benchmarks.backlog --cores 1`, with the crowd beside a few senders on another core, once each. Two cores differed by up to a quarter with the same code, so these are rough.

| Body | Thousands saved a second: crowd; few senders | Share | Times the capacity sent |
|---|---|---|---|
| 16 KB | 209; 200 | 105% | 1.3 |
| 64 KB | 224; 341 | **66%** | 2.3 |
| 320 KB | 310; 312 | 99% | 3.6 |
| 16 MB, under TLS | 250; 257 | 97% | 9 |

Three more crowds of 64 KB saved 245, 237 and 366, without a control. In the model, five times the capacity gets 86% with bodies of 10 KB, 87% with 60 KB, and 92% with 300 KB.
On real nodes **85% at five times is not shown for bodies of up to 64 KiB.** By the cost of a refusal I expect about 75% at 64 KB, and less for shorter ones.

Dropping an overdue body at once, and keeping only its refusal, gained nothing: 298 and 307 against 237 and 366, with the cores swapped. I had blamed the waiting bodies for emptying the caches.

**The cost:** a crowd's 429 has 0.1 to 0.2 s of slack for a sudden stall, where it had 0.35 s.

## Catching up after a pause

An ad server catches up only by as much as its answers are quicker than 250 ms. After a pause all come back at once, and stay together: the gateway decodes them all, then the leaders write them all, and so on. Each stage idles while the others work.
So I let a turn read only a part of the senders while nearly all of them wait, with the next turn at once. **It is not kept** (`experiments/smaller_turns_after_a_pause.patch`).

| In the model, with commits of 0.1 s and 450 senders: seconds to catch up after a pause of 1 s | At half the capacity | At 60% |
|---|---|---|
| Turns of 6 MiB | 3.2 | 3.2 |
| A quarter of the senders | 1.3 | 2.4 |
| A sixth | 1.2 | 1.7 |
| 1 MiB, about a ninth | 1.2 | 1.5 |

A wider window, and a shorter linger, each changed nothing there. But the model charges nothing for a turn. On real nodes, with senders that always have more:

| Thousands saved a second | Whole turns | A sixth |
|---|---|---|
| Five cores, in turn, once | 680 | 758 |
| One core, side by side, with the cores swapped | 237, 244 | 186, 172 |

So it helps with CPU to spare, and costs a quarter without. A gateway can't see whether a slow follower has any, so it could harm just the case that it is for. With the replicas' pace in their answers, it could be tried again.
The same figures suggest that fewer turns would raise a crowd's share: going from 20 to 36 a second cost that quarter, and a flooded gateway takes 18.
I tried decoding only once in each period while events are shed. Half of those runs failed to start, and the others ranged from 45,000 to 270,000 a second on shared cores, so that is undecided.

The window no longer forgets its rate when the gateway itself has paused. It fell to its floor just when the backlog arrived. That was found by reading, and has only a unit test.

## One queue for what is new

`http/newcomers.py` and `http/arrivals.py` were two queues with a timer, a measure of the loop and a rule of patience each, and the listener had three slices of its own. Now one class has all three lines, and tells the listener its time.
Readers are paced by the node's [lost time](lost-time.md), so `http/core_wait.py` is gone. The gate and the handshakes' budget stay.

| On shared cores, side by side | Before | After |
|---|---|---|
| The five tests of bugs 111, 113, 115 and 117, twice | All passed | All passed |
| History check 11205 | **Failed:** 1 request unanswered | **Failed:** 20 unanswered, and too many handovers in a flood of events |

Seed 11301, under TLS, passed once afterwards. So this change has no measured gain in floods, and those bugs stay open. Neither run of the check had a wrong answer or a late 429. In the second, the flooding client was itself starved:
it sent nothing for seconds, and gave up on requests that the nodes had held for at most 1.13 s. Such requests were [traced later](bugs/bug-1585-admitted-too-late.md). Both runs had 10 to 15 changes of leader in a flood of events, which I did not trace.

## Counting the controls

The files are those in [the table](../docs/architecture.md#controls-of-load), and for 0.6.0 also the two that are gone. A constant is an upper-case name at a module's top level that is given a number, or arithmetic.

| | Files | Constants |
|---|---|---|
| 0.6.0 | 27 | 139 |
| Now | 25 | 130 |

With `ingest/endpoint.py`, `ingest/deadlines.py` and `http/server.py`, those are 152 and 141 constants. One more has moved to `gateway/readers.py`. Five of those that went were only duplicates.

`experiments/controls/count.py` now makes that count from the table. With background work and slow machines, 0.7.0 has **35 files and 232 constants, against 34 and 211. So the aim of having fewer is missed.**

Eight constants of the gateway were then taken out in turn, in the models, to find dead ones. None was deleted.

| Without | Effect |
|---|---|
| `_LEAST_SHARE`, `_PACED_SHARE`, `_CONTENDED` or `MOST_GROWTH` | A test fails. |
| `OVERDRAFT` | None of the tests that were run fails. But beside a crowd, only half of a light sender's requests are saved in time. |
| `OVERDUE_SHARE` | As much is saved, and pipelining senders get 283 refusals in place of 465. It is there to tell them. |
| `_MOSTLY_GONE` or `_CEILING_GROWTH` | None of those tests fails. They are for over 5,000 waiting readers and for a leader whose memory fills, which those runs lack. So they are unmeasured. |

The figure of 163 in the plan came from another count, whose method I don't have.

## Not built

- **One fair queue before each log's credit,** in place of `surges.py` and `neighbours.py`. Batches that wait there could be passed by later ones of their connection. Without waiting, a limit that follows the leader's credit
  swings between 0.13 and 0.5 s, by my reckoning, and steadying it gives `SurgeLimit` again. Its sudden start and its ceiling came from runs on 24 machines, which I could not repeat.
- **Leaving a refused sender unread for its `Retry-After`.** It would bound a crowd's cost, and break the promise of a 429 within a second.
- **Loading the workers' libraries at a lower priority** (bug 117). A thread could do that without privileges. But on a crowded machine every first read and step would wait three times as long.
