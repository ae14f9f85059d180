# Reads under overload

**Problem.** Readers had a dozen controls: a level on each advertiser's use that moved with a smoothed measure of busyness, a backlog,
rests for refused connections, a pace with two moving averages, passes, and rules that divided polls among processes. Busy dashboards on
three cores still took acknowledgements from 0.21 to 22 s. The rests also left requests unread for over a second.

## Three controls

| Control | Rule |
|---|---|
| Admission | A round begins a quantum of reads, lightest advertiser first. What waits half a second is refused. |
| The streams' pace | It lengthens while the machine or the process sheds reads, and shortens once nothing is shed. |
| Pools | Connections fill one process after another. Polls and streams are kept apart, since each process that polls adds fetches to every leader. |

Niceness does the rest. Two busy loops on one core, at 0 and 5, shared it 73 to 27 in one session, and equally in two: autogroups
come first. A serving process stays in its node's session, so it yields to that node, and through the group's weight to others. A
session of its own would also take it out of the node's process group, which operators signal.

The queue stands before the fetch. Behind it, a waiting poll's windows are dropped by later updates, and it goes round again.

## What went wrong

| | |
|---|---|
| I first cut the quantum when the process itself fell behind | On paper that never ends: the smaller quantum keeps the queue standing. Only the machine's level cuts it. |
| The smaller quantum was for each round | A starved process has fewer rounds, so it cut itself twice. It is now a rate. |
| The pace went to 600 ms within two seconds, and back at once | Busy dashboards on six 4-core machines had a freshness p99 of 970 ms, against 4,096 in 0.2.0. It now moves by 50 ms a second, to settle where packets are affordable. Later runs gave 640 to 1,220 ms, so I can show no gain from that. |
| A quantum was answered in one turn of the loop | Review showed it. It now takes 64 at a time, and what is unanswered counts against the next quantum. |
| Under a flood of long reads, 328 of 1,992 refusals took over a second | I blamed the leader, which each waiting read asked four times a second whether it still led. Reads now share that check, and a read whose refusal comes too late is served instead. That changed nothing: the late ones were each connection's first, and had waited in the handover, 16 to a turn. It now takes 128, and a read's age comes from the kernel: 405 late became 28. Those had passed the test in time, and then slept in a starved process, so it now comes after the sleep. |

On six 4-core machines, niceness 5 gave freshness p99 of 1,221 and 638 ms, and 0 gave 2,034 and 733. Polls were alike.

## Still open: more readers than the cores can serve

Three nodes on three cores, with 100,000 events a second and 24,000 new readers' connections, still collapsed: 19,000 saved a second,
and no poll answered. Niceness holds serving processes to a third of the cores, but readers also cost the node, at its own priority.
A profile of a node, on a crowded machine:

| Share of its loop | Cause | Change |
|---|---|---|
| Over half | Opening, reading, moving and refusing readers' connections. Clients that wait too long connect again. | The listener passes a reader's socket on unopened. |
| A seventh | Each poll with a cursor that had waited 2 s became a long read at its leader. | Two in each review may; the others get 503. |

The node also keeps only a tenth of a serving process's reads while it sheds. These changes did not end the collapse:
[a storm of readers](storm-of-readers.md) goes on from here.

## Tokens

A request's token is checked again when its handler starts and when its stream opens, so nothing slips between two reviews. A review
once forgot every accepted request. With thousands of expiring tokens that would have meant parsing nearly every poll, so it now forgets
only those whose token has ended.
