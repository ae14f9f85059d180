# In a flood of connections, an admitted request can outlast its client

- **Status:** fixed for a gateway with other senders, and [open for a flood alone](#what-is-left). It costs time, and loses nothing: the client sends again, and the events count once.
- **Found by** the history check, with seed 11205, as "requests got no answer". A model that wrote none of the code traced it. [Bug 113](bug-113-late-refusals.md) had suspected this cause.
- **Test:** `test_each_request_of_a_flood_is_answered_or_refused_within_a_second` in `tests/gateway/test_newcomers.py`, and the last in `test_slow_commits.py`, on a virtual clock.

## The trace

Both runs had three nodes on the check's one core, on a machine with a load of 90 to 270. Each node ran for 0.11 to 0.25 s in each second, and waited for the core in the rest.
A probe, which was not kept, timed each new connection in the kernel's queue, among the newcomers, and from decoding to its answer. No run lost an event or gave a wrong answer.

| Run of seed 11205 | Floods of connections | Verdict |
|---|---|---|
| `--faults flood-connections,flood-events,kill --duration 170 --rate 2000` | 1 | **Failed:** 4 of 8,731 unanswered. No 429 was late. |
| `--faults flood-connections --duration 130 --rate 2000` | 4 | **Failed:** 9 of 396 unanswered in the last, and 966 late 429s in the second |

**All 13 unanswered requests were counted, once each.** So none was forgotten in a queue. They were admitted, and their client gave up 1.2 to 1.4 s after its last byte.
Its 2 s had begun earlier, since it was short of CPU too. In the last flood it sent only 396 requests in 15 s, and read no answer in time.

In the second run's first three floods, the probe saw 462 requests that were saved, but after more than a second. They waited for up to 0.54 s among the newcomers, and saving then took 0.5 to 0.8 s on average.

**Cause:** those two times add up. A heavy client's new connections are held back only while the oldest turn in flight is over 0.4 s old. Each answer ends that for a moment, and then requests get in that have used half their second.
A connection that was accepted before it had sent anything isn't held back at all. The nine were probably of that kind, since the probe, which timed only the others, didn't see them.

The late 429s are bug 113's. They came in one burst of 0.2 s, and waited for up to 1.47 s in the kernel, while each node had a sixth of a core to accept and refuse them.

## The fix

- A heavy client's new connection is admitted only if its wait, and twice the time to save, come to under a second. That replaces the limit of 0.4 s.
- The time to save is that of the oldest turn in flight, or of the last one that ended. So an answer no longer makes saving look quick.
- A connection that was accepted before it had sent anything waits in the same line.

The old test was tied to the signal that has gone, and its gateway knew nothing of its speed until the flood's own requests were late. No rule can meet that. The new test has the same crowd, loop and limit of a second.
Its gateway knows what other senders' turns took, and in two of three cases saving then takes twice as long.

| Seed 11205 | Cores | Before | After |
|---|---|---|---|
| Only floods of connections, both versions at once | Shared, at a load average of about 60 | 10 of 937 unanswered | None of 5,573 |
| The same | Its own | Passed | |
| With floods of events and kills | Its own | Passed | See [the runs](../cheap-refusals.md#floods-of-connections). |

**Both runs on shared cores still failed.** In one flood of each, the flooding client was so starved that it sent nothing, and the check wants at least one answer. That is no fault of the nodes, and the check is unchanged.
The two clients sent very different numbers of requests, so that pair is weak evidence.

The changes of leader in floods of events were not traced.

## What is left

A second reader gave the old test the new signal, and changed nothing else. It still fails, so it is back in `tests/known_bugs`. Over 8 s, 33 of 69 admitted requests took over a second, and up to 1.55 s.
They were not only the first ones. While saving is known to be slow nobody gets in, so after half a second nothing is known, and the next ones get in whatever they have waited. That happened five more times.

A longer memory would make those rarer, and would lock a heavy client out for as much longer after one slow turn. That is [bug 111](bug-111-timeout-storm.md)'s harm, which is the greater, so it was not tried.
