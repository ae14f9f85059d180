# Bug 1820: once a crowd was overdue, a gateway accepted it most slowly

- **Status:** fixed. It cost time, and lost nothing.
- **Found by** tracing the history check's seed 11205, whose floods of connections failed now and then with about a thousand late 429s.
- **Test:** `test_a_crowd_that_a_stall_has_left_overdue…` in `tests/gateway/test_newcomers.py`. Without the fix, every 429 takes 1.6 s for as long as the crowd stays.

## Cause

The listener gets up to 0.1 s of each iteration while a crowd waits, and 12.5 ms otherwise. A crowd was recognised by the requests that wait in `Arrivals`.
But a connection that has waited 0.25 s in the kernel is refused as soon as it is accepted. Once a slow spell had made them all that old, none waited in `Arrivals`, and the listener got 12.5 ms.
So they got older still, and the state held until the flood ended.

## The trace

A probe, which was not kept, logged each iteration of three nodes on one core. In six ordinary floods, no request waited over 0.6 s.
So I began each flood just after a node's restart, which the check never does. Three of nine then failed, with 1,776, 2,166 and 1,086 late 429s, and 349, 2,332 and 1,041 requests unanswered.

| In the first of those | Node's share of the core | Accepted in an iteration | In the kernel | Oldest wait, s |
|---|---|---|---|---|
| Before | 0.16 to 0.19 | Up to 600 | Up to 260 | 0.35 |
| A slow spell of 2 s | 0.12 to 0.13 | 200 to 700 | Up to 470 | 0.65 |
| From then to the end | 0.14 to 0.17 | 18 to 118, in its first 1.5 s | 730 to 1,050 | Rising to 1.95 |

In the second, all 32 iterations with a wait of over 1 s ended with nobody in `Arrivals`, and the kernel held a median of 1,066. In the third, 17 of 18 did.
The earlier failures were not traced like this. They fit: "most were never counted, so they had waited in a kernel's queue" ([bug 113](bug-113-late-refusals.md#while-a-restarted-node-builds-its-folds)).

## The fix

A crowd counts as present for a second after a new connection was last refused. That uses a time and a constant that were there.

Both versions ran at once, on four cores each, with three floods for each row:

| Floods of connections | Late 429s: before; after | Unanswered: before; after |
|---|---|---|
| Just after a node's restart | 0, 0, 1,086; none | 0, 0, 1,041; none |
| With five spinning processes on the nodes' core for 2 s | 4,036, 351, 2,948; 0, 0, **3,659** | 46, 87, 38; **157**, 0, 0 |

That is weak evidence by itself, and the trace and the model carry the rest. In the second row both versions were in time again 2 s after the spinning, so the slow state needs a core that stays short.
**A node that gets about a tenth of a core still refuses late** while that lasts, which is [bug 113](bug-113-late-refusals.md). So the seed can still fail on a crowded machine.

## The unchanged check

These are all its runs to a verdict. None lost an event, gave a wrong answer or left a request unanswered.

| Seed | Code | Cores, and the machine's load | Verdict |
|---|---|---|---|
| 11205 | Before the fix | Eight; 3 at its start | Passed |
| 11205 | After | Four; 41 | **Failed:** 89 of one flood's 33,768 refusals took up to 1.05 s |
| 11301, under TLS | After | Four; 41 | Passed |

**So seed 11205 still fails.** Those 89 were sent within 3 ms, in a half second with 3,100 refused requests. The next half second's slowest took 0.7 s, and the one after it 0.44 s.
That is a burst that starved nodes can't refuse fast enough, and not the lasting state that was fixed. The run had no probe.

Accepting and refusing took about 13% of a flooded node's time, and each gets at most 0.1 s of an iteration. **Left to try:** lift that limit while the oldest is near its second, and see what it costs live senders.

## A second reading

A model that did not write `fe9439d6` found no fault in it. The new test fails with the old rule for the listener's slice. That reader ran no flood on real nodes.
The passes end a second after the last refusal, and with empty lines they are 12.5 ms apart, so the loop does not spin. During that second, a newcomer can wait those 12.5 ms for a pass that used to begin at once.

## Wrong guesses

- **That a planned leader's fold holds the loop,** 4 MiB at a time. In four restarts with 1 to 5 million ids in each fold, the longest stalls were those of ordinary saving, with or without smaller slices.
  No fold was being built in the first failed flood. The first two failures came in a build with smaller slices and longer rests for folds, which was dropped. The third had unchanged code.
- **Only widening the listener's slice.** The loop's other work is measured between two planned passes, and none was planned. The model still took 1.4 to 1.6 s.
