# In a flood of connections, an admitted request can outlast its client

- **Status:** open. It costs time, and loses nothing: the client sends again, and the events count once.
- **Found by** the history check, with seed 11205, as "requests got no answer". A model that wrote none of the code traced it. [Bug 113](bug-113-late-refusals.md) had suspected this cause.
- **Test:** `tests/known_bugs/test_1585_admitted_too_late.py`, on a virtual clock.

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

## Left to try

Refuse a heavy newcomer if its wait and the recent time to save come to over a second. That would refuse more, so it needs runs on quiet cores.

The changes of leader in floods of events were not traced. These runs had 0 and 2, within the check's limit.
