# A restart with all clocks hours ahead made future minutes exact

**Status:** fixed where etcd or any partition's senders have the right time. No fix is possible where no clock has, so that is a stated limit.

**Found by** a model that tested ageing clusters, from a caveat in `docs/guarantees.md`. All nodes restarted three hours ahead. After
10 s log time followed, and those hours became exact zeros for good.

**Cause.** To the nodes' own clocks that is exactly real downtime, and no other clock was asked.

## Fix

While a leader waits out a long gap, it watches the times of the events that it refuses. If the newest keeps pace with real time for
3 s, and is over 10 minutes behind the nodes' clocks, the partition goes on waiting, and status says why. A backlog after real downtime
is no such clock: a resent batch stands still, and a sender that moves on races. One event of the present ends the wait, as does a
minute without newer events, an hour in all, or `--trust-clocks`.

A partition that gets no events asks two more witnesses each second (`node/other_clocks.py`):

- **Other partitions' senders.** It waits for as long as any partition does for that reason. The leader of partition 0 collects
  this, so the messages grow only with the number of nodes.
- **etcd,** by the `Date` header of every member's answer. It waits while most of them are over 10 minutes behind. That was first
  rejected, since a node hears one member at a time, and one wrong clock could hold up real downtime.

One event of the present outweighs both, so neither keeps a live event from being saved.

| Other evidence, weighed on paper | Why it is not used |
|---|---|
| The kernel's boot id, with the offset between its two clocks | It would catch a restart of processes during a jump, though not a reboot. It would also stop every cluster whose clocks were set right while its nodes were stopped. |
| The kernel's flag that its clock is synchronised | A wrong time server sets it too, and many right clocks lack it. |
| Waiting for a sender to confirm the time | An idle partition would never close its windows after downtime. |

With rebooted machines, no sender, and either SQLite or an etcd that shares the wrong clocks, both cases leave
the same bytes on every disk and the same readings on every clock.
No rule can then wait in one, and go on by itself in the other.

## Tests

`tests/simulator/test_clocks.py` has live events against wrong clocks, and three kinds of backlog after real downtime.
`tests/log/test_logtime.py` has the ways out, and `tests/node/test_other_clocks.py` the two witnesses on real nodes.

## Cost

After real downtime, a partition whose only senders are over 10 minutes slow waits for up to an hour. Idle partitions wait with
it. If most of etcd's clocks are that slow, idle partitions close no window until those are set right.

**Later:** silence no longer counts as consent. See [bug 1022](bug-1022-silence-confirmed-wrong-clocks.md).
