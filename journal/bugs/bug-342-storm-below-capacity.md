# Bug 342: senders that retry at once collapse a new cluster below its capacity

## Who found it

The model that fixed the part "overload", while it reran the script of [bug 111](bug-111-timeout-storm.md).

## How it showed

Three new nodes on one core got 800 one-event requests a second, each on a new connection, and retried at once after a 429. In 10 s they saved
almost none, and refused over 4,000 a second at the end. 0.3.0 refused about 90 at the start, and then served all with a fifth of the core.
That was one run each. The script's first 10 s looked the same before the second attempt at bug 113.

## Cause

Two limits from [bug 113](bug-113-late-refusals.md) kept themselves going. While saving took over 0.4 s, a node served one request of a heavy
token in each iteration. It also kept in flight only what it answered in 0.3 s, or 32. It refused the rest, and refusing their retries
took the core, so saving stayed slow. The start of a new node's workers was enough to begin that.

## Fix

Slow saving holds back only bulk. Small requests may be in flight for 0.6 s of answers, and at least 128.

Bug 111's script then saved 793 events a second from 32 s after its spike, with no refusal or time-out, in one run.

## Test

`tests/gateway/test_arrivals.py`: the two tests of a swamped node fail without the fix. They replace one that required the old refusals.

## Options and wrong guesses

Three new nodes shared their core with four busy loops for 3 s. They got 2,500 requests a second for 2 s, and then 1,000. One run each, on a
busy machine:

| Tried | Last refusal |
|---|---|
| 0.3.0 | In the 5th second |
| No limit by slow saving | After the run's 12 s. Bug 111's script still saw 8,342 a second at its end. |
| Also a room of at least 128 | In the 11th, in two runs |
| Also no limit on the room | In the 6th. It undoes more of bug 113's fix. |
| **Also a room of 0.6 s and at least 128** | In the 5th |

Before the fix, even without the first 2 s of 2,500, the nodes saved under 400 a second and refused 8,000 at the end of 12 s.

## Cost

A starved node admits more of a flood, so its acknowledgements and refusals can be later. Bug 113's seeds were not run again.
