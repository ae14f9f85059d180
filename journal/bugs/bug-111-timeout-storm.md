# Bug 111: after a spike, senders that timed out and retried never got an answer again

**Status:** open. Its test once [passed 15 runs in 15](../floods.md#bugs-111-115-and-117), but has [failed since](../ci-runs.md): 6 of 15 requests were refused. What follows is older.

## Who found it

A model that tested the part "overload".

## How it showed

Three nodes on one core saved 819 events a second before a spike of 8 s, and at most 3 from 32 to 42 s after it.

## Cause

A node accepted connections for 12 ms of each iteration, about 2,000 a second here. So 4,096 stood in the kernel's queue, which serves
the oldest first, and each was near its time-out when the node first saw it. The node's own newest-first queue came too late.

## Fix

- The listener takes up to 50 ms of an iteration, and new connections wait unopened in `http/arrivals.py`. Refusals get as long as
  all else took.
- A crowd that still can't be refused within a second narrows the gate (`http/gate.py`): the kernel's queue shrinks to 256, and the node
  accepts only what it serves. The kernel ignores the other attempts to connect, which costs the node nothing.

The tester's script then held in three runs of three: 802 to 810 events a second from 32 s after the spike, with no time-out or refusal.

## Test

`tests/gateway/test_arrivals.py` and `test_listener.py` cover the deadline and the gate. The rest is
`tests/known_bugs/test_111_timeout_storm.py`: 18,000 senders must all be served from 10 s after the spike. On a busy machine it passed
two runs of three.

## Options and wrong guesses

One run each, with that test's load. To accept and refuse cost about 60 µs, and to serve a new connection about 290.

| Tried | Result |
|---|---|
| Accepting and refusing each get a share of all other time | Each counted the other's, so both grew to their limits. Acknowledgements took 1.3 to 3 s. |
| Only refusing faster | 11,000 connections a second in the cluster, and the same senders came back sooner. No recovery. |
| Holding a large crowd for 2.5 s before refusing it | Accepting and closing still took 60% of the core, and 1,350 events a second were saved. No recovery in 14 s. |
| **The narrow gate** | About 3,500 connections served a second. Recovered 12 s after the spike. |
| Accepting for up to 100 ms | Iterations of 300 ms, and one takeover. |

## Cost

While the gate is narrow, anyone's new connection may go unanswered, also a light sender's or a health probe's. Open ones are served.
It widens 1.2 s after the crowd has gone, and tries that every 20 s.

## Given up

The work on [bug 113](bug-113-late-refusals.md) limited new connections in flight, and made refusals earlier and cheaper. That did not
shorten this recovery: 11 of the test's 15 probes failed, and 10 without it, in one run each on a busy machine. The table above has the other
attempts. A third of a slow core needs over 10 s to serve 6,000 waiting senders beside the new ones, and until it has, they keep coming
back. Only less work for each connection would help, which means native code.

The tester's script still holds, but no longer as well as above. In one run each on four cores, with and without that work, 634 and 327 events a second
were saved from 32 s after the spike, amid thousands of refusals and time-outs a second. Both runs were already refusing before the spike, and saved only
about 165 a second then. That was [bug 342](bug-342-storm-below-capacity.md).

The latest measurements, and today's design, are in [floods](../floods.md).

Senders that would keep their connections meet it too, [if they connect during an overload](../cheap-refusals.md#a-crowd-that-connects-during-the-overload).
