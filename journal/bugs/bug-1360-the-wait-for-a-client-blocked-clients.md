# Bugs 1360 and 1361: the wait for a client blocked clients

**Found by** a model that wrote none of the code, on a real `kestrel up` that was reopened twelve hours later, with only plain HTTP as a client.
Both came with [the fix of bug 1022](bug-1022-silence-confirmed-wrong-clocks.md), and were never released.

| Bug | What happened | Cause | Fix |
|---|---|---|---|
| 1360 | An event that was past retention, or dated in the future, got 429 for as long as the gap was unconfirmed. A sender that keeps its order and states no clock would resend it for ever, and never reach the current event that ends the wait. | Under any doubt, rejections became refusals. Until then, every doubt after real downtime had ended by itself. | This doubt rejects them as usual, on stripes too. Log time is then a lower bound on the true time, and the clocks are the only upper bound there is. |
| 1361 | The first current event got 429, although `kestrel up` had said that the cluster was up. A single `curl` was not saved. | The leader dated a write before it looked at the events' times. | It looks first. A stripe still refuses once, since its home must hear of the event. |

## Should `kestrel up` confirm the time?

It is a `kestrel` command, and each of those states its clock. If it did too, a reader with plain `curl` would get fresh answers next morning.
But `up` always has the nodes' clock, so bug 1022 would be back for every such cluster, even if the clock is set right a minute after booting.
Stale answers pass with the first event or command, and minutes that turn exact as zeros stay so. `up` therefore states no time, and prints why answers are stale and what ends that.

## What held

While the gap was unconfirmed, late events were counted within about a second, and a replay was activated. `/healthz` passed, so a balancer still lets clients in.
