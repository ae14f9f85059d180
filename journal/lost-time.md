# Lost time: moving work off a half-slow machine

0.8.0 keeps the meter, and replaces the rules for handovers: see [one decider for leaders](one-decider-for-leaders.md).

## The problem

Two of twelve nodes lose half their time, and two others every 15 s (`python -m benchmarks.noisy`). Under 0.6.0 the whole cluster fell 17 s behind, with two thirds of the cores idle, and no leader moved.
The target is the whole load, within twice the quiet freshness and under 1 s. **It is missed.** At 1.2 million events/s the load is saved and p99 is 0.91 s, which is 2.8 times the quiet figure.
At 1.4 million the machine that I measured on still falls behind.

## The signal

| Option | Verdict |
|---|---|
| Stolen time, waits for a core, and a late tick, each with its own rule | Deleted. None saw stops in slices of 20 ms, or a quota. |
| libuv's idle time | Not built. uvloop doesn't expose it, and a stop inside `epoll_wait` counts as idle. |
| A thread that measures its own oversleeping | Not built. In Python it takes the interpreter's lock, and it doesn't measure the loop. |
| **A chain of 4 ms timers: lateness less the process's CPU time** | Kept. It is a lower bound, so own work never counts. The kernel's wait for a core is a second lower bound, and the larger one is taken. |

On a quiet host, sound loops that were 60 to 95% busy showed 0 to 6% lost. Nodes stopped for half their time showed 26 to 46%. Nodes beside competing processes showed only 7 to 14% in the middle of their spells,
mostly after work had left them, and their leaders moved after 2 to 10 s. The timers' own cost was not measured.

## The decisions

- **The leader** hands over if it loses a fifth, messages wait 5 ms, and a follower loses three times less and has less strain with the log added. It takes events until it is fenced, so the probe of the store is outside the pause.
- **A CPU quota shows only under load,** so an idle heir always looks well. A replica that is slow within 10 s of taking the lead therefore keeps stating that loss for 10 minutes. In the simulator the log then rests after at most four moves.
- **The coordinator** learns the cause from `Route.relieved`, and adopts the new leader without blame. For a minute it weighs the load as it was, so that no replica moves to fill the gap.
  Leaving the plan as it was would have been simpler, but then a stand-in that is being stopped or drained is never told to hand over.
- **Both followers fold.** The leader lists them in order, so that they don't campaign together. Since every new replica now builds a fold, moving one of a log with over 50,000 events/s pays the toll.
- **A slow gateway** dismisses 8% of its senders each quarter of a second.

## Runs

One run each, so differences under about two times prove little. Two 32-core EPYC virtual machines, with 0.6.0's generator. Every count was right. "Withheld" is what the real host took, in CPU-seconds.

| Load | Code | Saved, million/s | Freshness p99, s | Worst 10 s | Cores | Memory, GiB | Withheld |
|---|---|---|---|---|---|---|---|
| 1.2 million, seed 4, stops | 0.6.0 | 0.85 | 17.6 | 17.8 | 10.2 | 11.1 | 51 |
| | Leaders move, senders stay | 1.15 | 2.9 | 3.2 | 10.6 | 14.3 | 30 |
| | **Senders leave too** | **All** | **0.91** | 1.03 | 12.1 | 12.8 | 4 |
| 1.2 million, quiet | New | All | 0.33 | 0.39 | 13.2 | 15.8 | 4 |
| 1.4 million, seed 2, stops | New | 1.14 | 12.4 | 12.7 | 12.1 | 17.3 | 6 |
| 1.4 million, seed 3, competing processes | New | All | 1.6 | 1.7 | 13.3 | 14.6 | 36 |
| *The first machine, and a stricter bar for heirs* | | | | | | | |
| 1.4 million, seed 2, stops | 0.6.0 | 0.89 | 158 | 159 | 10.7 | 13.4 | 199 |
| | Leaders move, senders stay | 1.31 | 4.2 | 4.6 | 11.4 | 15.6 | 1 |
| | Senders leave too | 1.15 | 25 | 26 | 11.7 | 15.4 | 371 |
| 1.4 million, seed 2, quota | Senders leave too | All | 0.67 | 0.77 | 13.1 | 15.7 | 4 |
| 1.4 million, quiet | 0.6.0 | All | 1.2 | 1.3 | 12.3 | 12.1 | 401 |
| | New | 1.34 | 2.9 | 3.0 | 13.4 | 18.8 | 4 |

- **Moving senders helped at 1.2 million, and may harm at 1.4.** There both runs with it were worse than the one without, though one had a bad host and the other ran on another machine.
- **The last row is unexplained.** It held 0.26 to 0.42 s for 54 s, and then jumped to 2 to 3 s with some refusals. No leader moved, and it had one new plan and two new folds. I suspect a fold built on a full loop, and added the toll. That load was not run again.
- **The third fold's cost was not isolated.** In the quiet pair it is at most about a core. Memory was 15 to 55% higher than 0.6.0's, but it also follows the replay's speed, which differed by two times.
- The signal, the warm heirs and the coordinator's restraint were not timed apart.

Under stops on the second machine, new leaders served 0.6 to 1.0 s after a later spell began, and 1.0 to 1.5 s after the first. From the fence to serving took 20 to 330 ms, mostly 50 to 150.
The longest phase was usually the new term's first commit, and not the swap, so a handover without the store would gain little. No leader moved in the quiet runs.

## What failed, and wrong guesses

- I expected loops at 55%. They are 70 to 90% busy without noise, so ten sound nodes have no room for the work of twelve. With lost time weighed twice, such heirs hardly counted as better, and a handover took up to 2.9 s. It now weighs three times.
- With slices of 100 ms, forgiving the worst slot made the verdict flicker, and a handover took 1.4 s in the simulator. A loop that already suffers is no longer forgiven.
- With stalls of 0.6 s on all machines, an heir looked well between two of them. Stalls are now remembered for 10 s.
- Equal weights for both followers made a new cluster's placement uneven, so the first plans keep the old weights.

## The next bottleneck, after the first version

1. **Recovered nodes stay half idle.** They were 45 to 60% busy while stand-ins were at 85 to 94%. They have neither leaders nor senders, and a dismissed sender lands anywhere. Handing a log back after a few seconds would return about 12% of a loop.
2. **A slow node stays full without leading,** at 30 to 45% busy and waits of 10 to 60 ms. It still folds three logs, which I estimate at 15% of a core. A follower that put off folding while it is slow could keep its senders.
   It needs a bound on its lag, a paced catch-up, and to say that it isn't warm. A cheap follower that applies the leader's verdicts would need those in `Append`, and to judge the uncommitted tail itself.
3. **Commits wait for followers' loops:** 20 ms on average when quiet, 30 under noise, and about 50 at 1.4 million. A sender has 250 ms for a request, so a backlog then never shrinks.

## The second version

**The target is still missed, as far as I could measure (bug 1470).** Only two of eleven full-size runs had a quiet host, and both were of a variant that was then dropped.
The final code, with the lighter loops that came meanwhile, has no run on a quiet host. No change below was timed by itself.

| Change | Why | Evidence |
|---|---|---|
| A stand-in hands back after 2 s of health, and the plan ignores it for a minute | Recovered nodes idled. This replaces the coordinator's weighing of an earlier plan. | Logs went back 3 to 5 s after a spell on a quiet host. Runs had 0 or 1 new plans. |
| An heir holds parts until it serves | A part that was sent back waited 50 to 100 ms for the next try. New stripes did this already. | A simulator test only |
| The window is 0.35 s, in place of 0.5 | Senders' connections run out while a slow leader stays. | With 0.3 s, most heirs served 0.5 to 0.7 s into a later spell, against 0.6 to 1.0 before. |
| A loss must be three times the node's usual one | On an unsteady host each node has bad moments, and some heir looks well. | With no added noise, and 560 to 600 CPU-s withheld, 28 changes of leader became 1. Other code changed too. |
| Waits for a core count as a share of the runnable time | Beside competing processes, a node looked well once its work had left. | A unit test only |
| A failed trial counts for 80 s, doubling to 320, in place of 600 | Handing back causes more trials, and two simulated seeds kept a warning or an uneven load. | 58 of 60 seeds now pass; see below. |
| The shipped client avoids a gateway that dismissed it, for 10 s | It takes gateways in turn, so it came straight back. | A unit test only |

All runs offered 1.4 million events/s, with seed 2 and 0.6.0's generator. Every count was right. Percentiles over 100 s mean that probes were given up.

| Variant | Withheld, CPU-s | Saved, million/s | Freshness p99, s | The first spell's seconds | Generator's lag, s |
|---|---|---|---|---|---|
| Folds put off; senders leave while waits exceed 10 ms | 1 | 1.37 | 2.4 | 0.34 to 0.64 | 1.3 |
| Folds put off; 30 ms | 4 | 1.23 | 6.9 | 0.43 to 0.97 | 4.5 |
| No noise added; before and after the rule on usual losses | 560; 600 | 1.06; 1.28 | 148; 13 | | 0.2; 0.8 |
| Seven runs of other variants | 336 to 699 | 0.62 to 0.92 | 20 to 192 | | 0.1 to 22 |

- **Putting off a slow follower's fold failed** (`experiments/slow_followers_fold_later.patch`, up to 20 s). A recovered node was busy catching up just when it was needed as an heir. So one log stayed with its slow leader for over 2 s,
  and heirs took 0.5 to 2.6 s to open. Both quiet runs fell behind at that moment. The patch does not tell the leader that the fold lags.
- **Senders should leave.** With the bar at 30 ms most stayed, and p99 settled near 0.7 s. At 10 ms it settled at 0.36 s, with streams staying where they were. So streams were not made to leave.
- **But they don't come back.** By the third spell, recovered gateways had 170 to 330 senders, and the others 740 to 810. A dismissed sender of the generator picks any gateway, so returning one takes eleven handshakes.
  `experiments/recovered_gateways_ask_for_senders.patch` refilled them faster in one run, and at first no faster in another. Both hosts were too unsteady to show a gain, so it does not ship.
- **A stall over 1.3 s feeds itself.** The generator's senders then probe gateways with new connections. I take its lag of 9 to 22 s in the worst runs for that, but did not trace it.
- **Gateways shed events at 55 to 75% busy** on unsteady hosts. I did not find out whether that starts the collapse or follows it.
- **A wrong guess:** three seconds of spinning would reveal a bad host. They showed 0.5 to 2% withheld, before runs that lost 600 CPU-s.
- The first spell used to begin about 0.7 s late, because the rig's helper processes had yet to start.

Two things are untraced. At `2f4da877`, fleet seed 45 ends with one of three nodes leading nothing, after plans changed several times a second during a slow spell. Seed 5 ends with a surplus copy of a file.
The meter subtracts the whole process's CPU time, so threads that now run beside the loop may hide some of a loss.

## The release candidate, measured

**The target is met in some runs, and not reliably (bug 1470).** At 1.4 million with stops, the final code had a p99 of 0.42, 0.42, 0.57, 1.3, 3.0 and 7.9 s. Release 0.6.0, on a quiet host, saved 1.16 million with 10.5 s.
Two things spoil a run: **a closing that stalls the disk,** and a real host that withholds time from all nodes. Without any added noise, p99 was 0.42, 2.7 and 4.4 s, so "twice the quiet figure" has no steady base.

These are all the runs: `python -m benchmarks.noisy --prepare 50`, with 0.6.0's generator, on four 32-core EPYC virtual machines, A to D. The twelve nodes share one disk. Every count was right.
A ran `c66195c7`, B ran `4b869420` with the fix of bug 1610, and C and D ran `5000569b`. On B to D, each node also wrote a line of diagnostics five times a second.
"Closing" is the second in which a minute closed, and also how many seconds of load that minute held. **So an early closing is a light one, and no run closed a full minute.** One at 55 leaves no time to see its backlog.

| Machine | Load and noise | Seed | Saved, million/s | Freshness p50, s | p99 | Withheld, CPU-s | Closing | Longest sync just after it, s |
|---|---|---|---|---|---|---|---|---|
| A | 1.4 million, stops; **0.6.0** | 2 | 1.16 | 7.4 | 10.5 | 3 | About 21 | |
| A | 1.4 million, stops; before 1610 | 2 | 1.396 | 0.24 | 0.84 | 64 | About 54 | |
| A | | 4 | 1.398 | 1.5 | 4.9 | 120 | About 8 | |
| C | | 3 | 1.397 | 0.51 | 1.2 | 76 | 4 | 0.11 |
| B | **1.4 million, stops** | 4 | 1.399 | 0.19 | **0.42** | 2 | 11 | 0.20 |
| B | | 3 | 1.395 | 0.19 | **0.42** | 19 | 55 | 0.11 |
| C | | 5 | 1.398 | 0.19 | **0.57** | 5 | 17 | 0.12 |
| C | | 3 | 1.399 | 0.20 | 1.3 | 2 | 44 | 0.41 |
| B | | 2 | 1.401 | 0.79 | 3.0 | 37 | 40 | 0.79 |
| C | | 2 | 1.23 | 5.7 | 7.9 | 136 | 26 | 0.20 |
| D | The same, with the data in memory (tmpfs) | 2 | 1.398 | 0.16 | 0.34 | 1 | 35 | 0.08 |
| D | | 3 | 1.22 | 4.7 | 8.4 | 324 | 30 | 0.15 |
| A | 1.4 million, no noise; before 1610 | 2 | 1.400 | 0.19 | 2.7 | 31 | About 39 | |
| B | 1.4 million, no noise | 2 | 1.398 | 0.18 | 0.42 | 20 | 25 | 0.16 |
| C | | 2 | 1.401 | 0.28 | 4.4 | 66 | 31 | 0.82 |
| C | 1.4 million, quota | 2 | 1.396 | 0.22 | 0.64 | 91 | 0 | 0.08 |
| C | 1.4 million, competing processes | 2 | 1.31 | 0.25 | 6.0 | 2 | 37 | 0.53 |
| D | 1.2 million, stops | 2 | 1.200 | 0.77 | 3.3 | 157 | 46 | 0.31 |
| D | | 4 | 1.165 | 0.23 | 2.8 | 69 | 46 | 0.56 |
| D | 1.2 million, quota | 2 | 1.199 | 0.17 | 0.41 | 30 | 21 | 0.10 |
| D | 1.2 million, competing processes | 2 | 1.199 | 0.16 | 0.36 | 7 | 30 | 0.16 |

The generator reported that it fell behind in all runs but three: the one at 0.34 s, and the last two. Not run: 1.2 million without noise, and 0.6.0 under any other load.

### Bug 1610: slow gateways' streams set the p99

A node that is stopped half the time stays at the highest level of overload, even with 30 senders left. The level falls only after a second with no late timer. Its 170 streams then went to one message in 0.6 s, to save a few percent of a core.
Now a node's overload slows streams only to 1,000 messages a second, as its strain already did. A serving process that is itself late still slows them fully.
**By itself,** that took the best seconds of a noisy run from 0.64 s or more to 0.27, in three runs without it. It does nothing for a backlog: on C, seed 3's whole p99 was 1.2 s without it and 1.3 with it, for different causes.

### Where the bad seconds go

1. **A closing stalls the disk.** The disk takes about 400 MB/s, and up to 1,300 after a closing. At 1.2 million, the nodes' own writes rose from 300 to 390-490 MB/s over those 8 s, and the steps' from 55-75 to 110-150.
   In five runs a log's sync then took 0.4 to 0.8 s, and p99 rose at once, by 1.1 to 5.8 s. In the worst of them the generator and the loops had less to do, with 8 to 10 cores idle. This is probably also the first version's unexplained jump in second 54.
   The only run with a quiet host and no disk was the best of all. That is one run, and I did not find out which files those bytes are, or what separate disks would do.
2. **A backlog drains slowly,** by 0.1 to 0.3 s in each second. A sender has one request in flight and 250 ms for it, and the usual median is 115 to 140 ms. Meanwhile the generator's busiest process is at 95 to 100% of a core, so part of this limit is the generator's.
3. **Stolen time on all nodes.** With two to six cores withheld, sound nodes lose 10 to 25%, no heir is clearly better, and the load is not carried. Both runs over 7 s were like that.
4. **Some handovers are late.** Most heirs served 0.5 to 1.3 s into a spell, but some took 2 to 6 s. The meter shows 22 to 40% of a true 50%, and sound loops on this crowded machine usually lose 5 to 10%. So "three times the usual loss", and "three times the heir's", can fail.
   In other cases no follower counted as well for the last second (bug 1591). Beside competing processes the usual loss learns the noise, at 10 to 16%, and most leaders stay.
5. **Senders pile up.** By the fourth spell, gateways that were never slow have 800 to 980 senders, and recovered ones 100 to 450. A leader among the former is over 90% busy, and sheds.

### Suspects that were cleared

- **Saturation** was never declared with stops or a quota, since 7 to 16 cores were idle or niced. With competing processes only the slowed nodes declared it, and a handover is stopped only if the heir does too.
- **Spreading by load** made no stripe in any run. The largest log has about 240,000 events/s.
- **The threads** may hide a little: stopped nodes showed 26 to 46% before them. Their share was not isolated, and every stopped node was called slow, nearly always within 2 s.

### What to do next, in order

1. Make the benchmark close a full minute at a fixed second, and report syncs. Until then the clock's phase decides a run.
2. Find what a closing writes, and spread it over tens of seconds. Homes all close at the same instant. Then run with a disk for each node.
3. Let a sender that is behind send larger requests, or two at once, and give the generator more processes. That shortens every bad spell.
4. Subtract only the CPU time that held the interpreter's lock, and let the usual loss learn only while peers lose as much. That should end the late handovers.
5. Bring senders back to recovered gateways (`experiments/recovered_gateways_ask_for_senders.patch`).

## The third version

**Handovers are seldom late now, and the target is still missed (bug 1470).** No run with stops on the shared disk met it: p99 was 2.6 s or more. With the data in memory, the shipped rules gave 0.59, 0.73 and 1.04 s, and 3.4 s with half in one advertiser.

The benchmark now begins its load on a whole minute, so every run closes a full minute, in second 35. That is harder than any run above. The generator is 0.6.0's, with 14 processes in place of 10,
which took its busiest from 95-100% of a core to about 65%.

### What changed

| Change | Why | Evidence |
|---|---|---|
| After a late timer the next has no pause, and only the CPU time of the loop and of Python's threads is subtracted | The meter took 5 ms off every stop, and the native passes beside the loop excused the rest. | Nodes stopped half the time show 36 to 55%, against 22 to 40. Sound ones show 5 to 20%. |
| A follower states no less than its mean loss over a second, in place of the rule of bug 1591. An heir loses half as much, and not a third. The usual loss is deleted. | Each of these made handovers late. | With the new meter, and not timed apart from it: in seven runs on hosts that withheld under 80 CPU-s, every log left its stopped leader in 0.4 to 1.0 s. Before, some took 2 to 6. |
| An excess of a tenth of the time counts too, if it lasts for about 2 s | On machines with four cores, sound loops lose 15 to 25%, so no ratio is ever reached. | The simulator. On 24 machines at 2 million events/s, with the changes below and a new placement, a turn's last log went from 168 to 63 ms. |
| A stand-in hands back only if it leads another log | Logs returned to machines that were still bad, which had only looked well without them. | Not timed by itself |
| A machine is saturated below 1.2 free cores, and stolen time counts as free | Machines with half of four cores free counted as saturated, which forbade a handover from one that had 50% stolen. | Not timed by itself |
| A mild loss is on trial for 30 s, and a relapse delays the next hand-back eightfold | [Bug 1630](bugs/bug-1630-a-full-log-goes-to-and-fro.md), which the rule of the lasting excess caused | The simulator |
| A busy gateway's rest begins at 2 s, in place of 60 | It took the senders that slow gateways sent over for its own coming back. | A unit test. **The pile-up remains:** 900 to 1,100 senders on some gateways. |
| A slow gateway also dismisses senders that come after its own have left | | 20 to 75 stay, against 105 to 155 |

### What failed, and wrong guesses

- **Comparing by a difference of 0.2 alone** moved logs between machines that all stopped for 0.1 s at a time: up to 8 times in 25 s in the simulator. So a moment needs a ratio, and a difference needs time.
- **Dismissing 80% of a slow gateway's senders each second,** in place of 32%, together with never lingering for two ticks under overload: 3.8 s against 0.59 in memory. That host withheld 44 CPU-s against 1, so this only shows no gain. It does not ship.
- **The pile-up is mostly the balance at work.** The gateways with over 1,000 senders lead small logs, and their loops are no busier than others, since requests are read beside the loop. It hurts only when such a node is the next to be slow.
  Asking for senders back was not built again. A dismissed sender lands anywhere, so refilling two gateways takes about 5,000 handshakes, and would spare the others about 3% of a loop. That is an estimate.
- **The shipped client needs no change to catch up.** It already sends all that has gathered, up to 512 KiB, in up to four requests at once. Only the generator is bound to 62 events and one request.
- The history check's slow faults now cause handovers, with no change to them: 36 in eight faults of `--seed 1630 --nodes 4`. Every promise held.

### All runs

1.4 million events/s unless it says otherwise, on seven 32-core EPYC virtual machines, A to G. Every count was right. From B on, each node wrote a line of diagnostics each second.
A ran for 90 s with the new meter and a ratio of two, and B for 90 s with the difference of 0.2. C ran for 75 s with the shipped rules, but for bug 1630 and saturation. The rest ran for 60 s: D at `062d55e6`, E at `9829c5fa`,
F at `a4e575ba` and G at `6fd9405c`. From D on, a closing's runs of ids are written over half a minute. Seeds from 5 on were not tuned to. A percentile over 100 s means that probes were given up.

| Machine | Noise | Data | Seed | Withheld, CPU-s | Saved, million/s | Freshness p99, s | Worst 10 s | Longest that a slowed node led, s | Changes of leader |
|---|---|---|---|---|---|---|---|---|---|
| A | Stops; **the old rules** | Disk | 2 | 836 | 0.38 | 225 | 225 | 15 | 8 |
| A | Stops | Disk | 2 | 487 | 0.67 | 204 | 206 | 3.6 | 25 |
| B | | Disk | 2 | 6 | 1.399 | 5.8 | 5.9 | 0.9 | 23 |
| B | | Disk | 3 | 75 | 1.35 | 6.2 | 6.5 | 0.7 | 18 |
| D | | Disk | 5 | 168 | 0.99 | 179 | 181 | 1.2 | 24 |
| E | | Disk | 5 | 2 | 1.35 | **2.8** | 2.9 | 1.0 | 14 |
| F | | Disk | 8 | 26 | 1.30 | **4.9** | 5.0 | 0.8 | 12 |
| G | | Disk | 13 | 156 | 1.04 | **18** | 18 | 2.2 | 10 |
| B | | Memory | 2 | 3 | 1.398 | 1.6 | 1.8 | 0.7 | 19 |
| C | | Memory | 2 | 1 | 1.401 | **0.59** | 0.68 | 0.8 | 17 |
| C | Stops; senders leave faster | Memory | 2 | 44 | 1.402 | 3.8 | 4.1 | 1.0 | 16 |
| C | | Disk | 2 | 18 | 1.399 | 2.6 | 2.8 | 0.9 | 22 |
| D | Slices of 5 ms | Disk | 6 | 328 | 0.69 | 185 | 186 | 4.7 | 33 |
| E | | Memory | 6 | 1 | 1.398 | 1.04 | 1.15 | 2.4 | 15 |
| D | Slices of 100 ms | Disk | 7 | 156 | 1.12 | 16 | 16 | 1.0 | 10 |
| E | | Memory | 7 | 4 | 1.399 | 0.73 | 0.81 | 0.7 | 12 |
| F | Stops, and half in one advertiser | Memory | 10 | 28 | 1.32 | 3.4 | 4.2; its own 8.3 | 1.0 | 11 |
| F | Quota | Disk | 9 | 3 | 1.400 | 0.74 | 0.83 | 3.8 | 17 |
| A | Competing processes | Disk | 3 | 76 | 1.37 | 2.5 | 2.7 | 15 | 22 |
| G | | Disk | 11 | 76 | 1.33 | 4.4 | 4.6 | 4.3 | 7 |
| D | None | Disk | 5 | 131 | 1.30 | 5.8 | 6.0 | | **0** |
| F | | Disk | 8 | 2 | 1.398 | 0.63 | 0.76 | | **0** |
| G | All twelve stopped half the time; 0.6 million | Disk | 12 | 69 | 0.597 | 0.61 | 0.71 | | **0** |

Not run: ten quiet minutes, since these are one minute each; the old rules on a quiet host with this benchmark; and no noise with the data in memory. So "twice the quiet figure" has one base, 0.63 s, whose usual second is 0.27.

### Where an event's time goes

Milliseconds, as the median and the slowest 1%, from the nodes' sampled histograms. Before these, a request waits for its gateway's next turn: 25 ms on average, or 50 at two ticks.

| Stage | Waits for | No noise, disk (F) | Stops, disk (E) | Stops, memory (C) |
|---|---|---|---|---|
| Gateway | Its own loop, beyond the turn | 6, 39 | 10, 154 | 7, 75 |
| To the leader and back | Both loops | 7, 41 | 14, 109 | 8, 82 |
| Leader | The turn's other gateways, for up to 20 ms | 15, 47 | 19, 66 | 17, 49 |
| Commit | A follower's loop, and the disk | 20, 249 | 35, 251 | 14, 110 |
| Fold | Computing | 1, 7 | 1, 10 | 1, 5 |
| The whole acknowledgement's median, with the sender's queue | | 107 | 1,336 | 125 |
| One group commit, mean | | 7.2 | 9.1 | 1.2 |

The floor is about one group commit and the fold, or 10 ms, and the rest is waiting. Sound loops are 50 to 70% busy, and the busiest 85%.

### What stands in the way

1. **A sender has 250 ms for a request, and a request waits for the last of twelve logs.** Under noise on disk, a gateway's slowest turn in a second takes 260 to 380 ms, with loops 60 to 70% busy. So a backlog stays, although cores are idle.
   On E it stood at 2.4 to 3.0 s for half a minute. The generator's bound is part of the ruler. A sender that sent more when behind was not measured.
2. **Logs whose two followers are both slow.** After a handover that is so for every log that the two slow nodes share. In the bad seconds the worst leader's commits took 200 to 350 ms, also in memory, while a slow node's loop lagged by 150 ms.
   I infer the cause from that, and did not trace it. A slow node is still 30 to 35% busy with under 75 senders, presumably with its folds and streams. It would have to acknowledge before it folds, or beside its loop.
3. **One disk for twelve nodes.** It takes 350 to 450 MB/s all the time, and stalls soon after it gets over about 550. A closing used to cause commits of 250 to 800 ms for six seconds, and 5 s of backlog. With its runs spread, syncs of
   200 to 330 ms still come 7 to 20 s later, and cost the quiet run 0.6 s.
4. **A host that withholds two cores or more** on average made the cluster fall behind in all seven such runs, one of them without added noise.
5. **Small losses are found late.** With slices of 5 ms, a quota or competing processes, the meter shows 20 to 40%, and handovers take up to 4 s. While a loop idles, a stop shorter than its 4 ms timer goes unseen.

## Trying to break the third version

A model that wrote none of it found four bugs: [1760](bugs/bug-1760-stand-in-against-the-plan.md), [1761](bugs/bug-1761-handover-without-a-slow-machine.md) and [1762](bugs/bug-1762-stand-ins-stop-balancing.md), which are fixed,
and [1763](bugs/bug-1763-a-full-log-still-moves.md), which is open.

| Tried | Result |
|---|---|
| The history check with slow machines and a rolling restart (seed 1760, before the fixes), and with an upgrade from 0.6.0 (1761, after them) | Every promise held. |
| New seeds of the simulator: 300 plain, and 100 spread | All passed. |
| New seeds of the fleet, most with slow machines: 154 after the fixes, and an uncounted number before | One failed, before the fixes; see below. |
| All machines slow alike for a minute, at four shares and slices, mostly with uneven loads | No handover |
| A hot log on six machines, whose leaders lose a quarter | It was spread within 6 s, but moved three times, and a sound machine was called slow. |
| Placement through a rolling restart, plain and spread, beside that of `d1aea9c2` | Stripes keep leaders of their own. Plain leaders end as before, but in one of 30 cases a slower machine got none back. |
| Three of six idle nodes restart, with five logs | Two nodes lead two logs each, and three lead none. Placement evens out load, and following counts as load. |
| A model of senders that know one gateway, which is slow for two minutes | Each is dismissed once if it returns within 2 s, but 13 times if it takes 5 s. Not changed. |

**Fleet seed 77017 failed at `4965e846`:** one node led four of eight logs, where the check allows three. Two of the three zones had one machine each, so those followed all eight logs, and the third zone's two led seven.
By placement's weights the four nodes carry 300, 300, 315 and 370 thousand events/s, so the load is even. The check counts only leaders. It was left as it is, and can fail on such zones.

At `6b029719`, 1,760 new plain seeds of the simulator passed (from 310000), and 480 spread ones (from 320000). Of 320 seeds of the fleet, **330203 failed** that same check: one node led four of seven logs. Its load was even too, and both are [bug 1810](bugs/bug-1810-one-zone-leads-most-logs.md).

## Fewer handovers, and what the runs on disk wait for

`7432c191` ran in turn with [the patch](../experiments/fewer_handovers.patch) that asks for an excess of 0.2 over 4 s, on one 32-core EPYC virtual machine. The load was the noisy one, on disk, with 0.6.0's generator.
To try more in the time, each spell had another kind: slices of 5 ms, a quota, the usual stops, and competing processes. So these are not the target's figures. A sampler noted which threads waited for the disk. Every count was right.

| In the order of the runs | As it is | Patched | As it is | Patched | As it is | Patched |
|---|---|---|---|---|---|---|
| Seed | 31 | 31 | 32 | 32 | 33 | 33 |
| Withheld, CPU-s | 56 | 49 | 46 | 1 | 2 | 12 |
| Saved, million/s | 1.24 | 1.33 | 1.35 | 1.32 | 1.33 | 1.40 |
| Freshness p99, s | 7.9 | 4.3 | 5.5 | 7.5 | 3.8 | 1.8 |
| Changes of leader | 10 | 10 | 15 | 15 | 13 | 12 |
| **Longest that a slowed node led, s:** slices of 5 ms | 1.3 | 1.1 | 1.9 | 1.3 | 1.4 | 0.8 |
| Quota | 1.6 | It led nothing | 0.7 | 1.9 | 1.2 | 2.6 |
| Stops | 0.6 | 0.6 | 0.7 | 0.5 | 0.6 | 0.6 |
| Competing processes | 4.0 | 6.4 | 6.3 | 9.0 | 2.7 | 1.5 |
| Commit: typical; slowest 1%, ms | 43; 398 | 43; 439 | 44; 333 | 35; 816 | 37; 447 | 34; 427 |
| To the leader and back, likewise | 16; 97 | 15; 88 | 16; 96 | 11; 86 | 13; 88 | 11; 85 |
| Longest sync, ms | 268 | 135 | 171 | 470 | 178 | 145 |

**The patch does not ship.** Its p99 lies within the others' range, and it made as many handovers. It left a quota later in both pairs that had one, and competing processes later in two of three.
In the simulator, with leaders that lose 30% and followers 15%, two logs moved 17 and 21 times in 200 s, against 17 and 20. With 22% and 10% it did help: 5 and 3, against 14 twice.

**The runs on disk wait for commits.** Their slowest 1% took 330 to 820 ms, against 110 in an earlier run in memory. No other stage of an acknowledgement took over 100.

- **No loop waits for the disk.** The twelve loops together were found in an uninterruptible wait about 20 times at most in a run, nearly always for memory or a socket.
- **The logs' writers do,** in the direct write, its sync, and the file that notes what is synced. Beside them, workers read logs and archives back from the disk, about as often.
- **The disk stalls again and again.** In about half of all stretches of 5 s, the longest sync took 50 to 470 ms, and in most others under 16. Each run's longest came 5 to 25 s after the closing.
- **The disk is not the only cause.** In the first run the backlog grew by 3 s during 15 s without a slow sync, while the host withheld time. Logs whose two followers are both slow remain a suspect, and were not traced.

**Handovers without a slow machine** were counted on four nodes, for 390 quiet seconds and 120 with all slow alike. None was for lost time, but the coordinator changed six leaders: [bug 1811](bugs/bug-1811-leaders-move-under-a-steady-load.md). So that target is missed.
