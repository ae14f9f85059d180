# Bug 1022: silence confirmed wrong clocks

**Found by** a model that wrote none of the code. All nodes restarted with clocks days ahead, and no sender was running. After 10 s
those days turned exact as zeros, for good.

**Cause.** A gap was believed unless something contradicted it. [Bug 25](bug-025-restart-with-clocks-ahead.md) had rejected the opposite rule, because "an idle partition would never
close its windows after downtime". That holds only if each partition needs a witness of its own.

## Fix

A gap of over ten minutes now needs a witness: an event within ten minutes of the clocks, a client's stated time, or `--trust-clocks`.

- **Any client counts.** The shipped client sends `Date` with its first request, and after a minute without an answer. The dashboard does the same
  with `Kestrel-Date`, since a page may not set `Date`. A header on every request would have spoilt the caches of heads and polls.
- **One witness serves all partitions.** Gateways and serving processes tell the leader of partition 0. A doubting leader asks that partition's replicas and up to eight other leaders, each second.
  A node also says yes if one of its logs has reached that time. So the evidence lasts, and a partition that comes back hours later needs no client.
- **Until then, log time follows the events.** A sender may have a night's backlog, keep its order and state no clock. Its first batch proves nothing about the present,
  and if that were refused, it would never get to one that does. So the batch is taken, and log time goes as far as its newest event.

The last point also closed a second way to the same zeros. Live senders with the right time held wrong clocks off for only an hour, and then the clocks were believed. Now log time follows the senders.

## Options

These were weighed on paper.

| Option | Verdict |
|---|---|
| Let log time jump, and only keep windows open | Log time never falls. Right events would be days late for days, and the deduplication window would be gone. |
| Refuse all events until the gap is confirmed | The sender with a backlog would wait for ever. |
| Count etcd's clock as a witness | It mostly runs on the same machines, or has the same time server. It can still speak against a gap. |
| Always follow the events, and delete the test of whether senders keep pace | Far less code, and no outage under wrong clocks. But one sender whose clock is an hour fast would then close an hour, beside thousands that are right. |
| Let any client's `Date` outweigh refused senders | One `kestrel status` on a node would overrule all ad servers. So a reader only ends the wait for a witness, and never a contradiction. |
| Ignore clients on the gateway's own machine | All clients of `kestrel up` are there, and so are all behind a local proxy. |

## Wrong guesses

- **"Waiting costs nothing."** The gap grows while the cluster waits, and after a quiet week it would have passed the seven days that need an operator. The leader now subtracts the time that it has waited.
  A restart or a new leader forgets that.
- **"The question can be asked at level 6, and an old node just refuses it."** Sending a new kind of message to such a node is reported as a bug. And an old gateway doesn't pass a reader's clock on.
  So below level 7, silence still counts as consent.

## What remains

- A client that shares the wrong clock confirms it, such as a command on a node's own machine. Every clock then reads as after real downtime.
- While no live sender contradicts the wrong clocks, one event that is dated between the right time and theirs moves log time to its date. Before, log time went all the way.
- A quiet cluster whose only clients are readers that state no clock, such as plain `curl`, stays stale. Status says why.

## Tests

`tests/log/test_logtime.py` has the rule, and `tests/simulator/test_clocks.py` has stripes and backlogs. `tests/node/test_other_clocks.py` restarts real nodes under libfaketime, and ends the wait
with a reader, a page that comes before there is a leader, and another partition's sender. Tests that had waited for silence to be believed now bring a client.

The test of the early page once failed on a crowded machine: log time had not moved after 120 s. It took any answer for proof that the page's time had been heard, although a busy gateway may
refuse a new request unread. It now waits for a 200. That cause is inferred, since the answer was not recorded, and twelve more runs all got 200 and passed.

## 0.8.0: `kestrel status` confirmed wrong clocks

A model that wrote none of the code restarted all nodes three hours ahead, while a reader kept stating the right time. One `kestrel status` on a node then turned sixty future minutes exact as zeros.
Any stated time near the nodes' was consent, and only *refused senders* could speak against it.

- `kestrel status` states no time. It is what people run to learn what is wrong.
- Any client whose time lies between the log's and ten minutes before the nodes' now speaks against the gap, for an hour. Meanwhile only a current event confirms it.
  A minute would not do, since a long-lived client states its clock once.

**Cost.** After real downtime, one client with such a slow clock keeps a cluster without events stale for up to an hour. Status says why.

**What remains.** With no other client, any other command on a node still confirms that node's clock. So does an event that shares it.

**Tests.** `tests/node/test_stated_clocks.py`, and `test_status_confirms_no_time` in `tests/node/test_other_clocks.py`.
