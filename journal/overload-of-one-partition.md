# One advertiser overloads its partition

**Problem.** Sparing an advertiser's neighbours had only been tested against a stand-in for the leader. A tester had also seen replicas that were still
catching up after 240 s of overload. The first test on real nodes failed in every variant. In it three replicas share a core, a fourth node is the gateway, and
800 senders always have more. 95% of their events are one advertiser's, and the nodes save about a million a second.

## What failed, and why

| Seen | Cause | Change |
|---|---|---|
| Takeovers within seconds, and then no leader for up to 12 s | The loop stood still for up to 2.4 s while it cleared a new table of ids. Clearing was spread over the last eighth of the old table, one page for each batch. Overload makes batches so large that there were only one or two. | Clearing begins as many batches ahead as there are pages (`counting/ids.py`). |
| An emptied replica had not caught up after 120 s | A standby folded one slice for each turn of the loop, and more than that arrived between two turns. | Its slices grow while it gains too little (`fastpath/rebuild.py`). |
| Up to a third of the neighbours' events were refused | Their room was what the other advertiser had left below 1.5 times the credit. After a cut, that was nothing. | They have half the credit to themselves. |
| The unarchived log grew without a pause | Credit follows waits, and saving was quick. Only the step was short of CPU. At 1 GiB everyone's late events would have been refused, and at 2 GiB all events. | From 40% of that limit, leaders grant the least credit. The log then stayed at 740 to 835 MiB. |
| Bodies over 1 MiB lost their neighbours' events too, and held the gateway's places | They never passed `Neighbours`. | They do. A body gives up its place once only a log that is alone in being behind is left. |

With the first two changes, the replica was back in 11 s. They were not timed apart, but each has a test that fails without it. The stalls are unusually long on this virtual machine, where fresh memory is dear.

I first suspected the coordinator, since its log showed leaders moving. It was only following the takeovers.

With disks of 1 MiB a second, which overload a partition on any processor, 72 to 78% of that advertiser's events were refused, and none of anyone else's. That held for impressions,
and on a spread partition for clicks and for impressions. With bodies of 1.2 MB, 3% were refused whole, where it had been 21%.
The tests are in `tests/gateway/test_overloaded_partition.py`.

Windows close, but late: on that one core a step gets a tenth of the time, and a closing took up to 80 s before the credit was cut.

## Storms of new connections

Bugs 111, 113, 115 and 117 have one cause. In plain HTTP every attempt to connect is owed an answer within a second, and accepting, refusing and closing costs about
250 µs. In the test of 117, 2,400 clients come straight back to nodes that have a quarter of a core each. That took 85% of their time, an iteration of the loop took
0.4 s, and a save needs six. So each of the gateway's few places was held for 2 s, and a light sender found none. Letting light senders go beyond the window ended their refusals there, though saves still took up to 3 s.
It was taken out again: with 1,000 addresses many count as light. Side by side, once, bug 380's script saved 159,000 a second with it, and 258,000 without.

Shorter slices for accepting and refusing, 12 and 25 ms unless a request was over 0.6 s old, changed nothing: saves took 0.52 and 0.47 s at the median, against 0.60 and 0.47.

Only less work for each connection can end these, or giving connections a bounded share of the time as handshakes have, which breaks the promise of a 429.

## Long reads that are too old to refuse

Seed 11301 failed with three reads that were refused after 6 s. A serving process that stands still for 0.3 s under TLS finds hundreds of a flood's reads too old for a
429, and must serve them all. Equal ones shared an answer at the leader, but only eight got that far at a time. They now share it at the gateway too.
In a plain flood of 12 s with a core for each node, 685 and 1,162 answers took over 2 s before, and 214 and 174 after. A limit of two reads in flight gave 159 and 310.

**That did not mend seed 11301.** Its next run had 23 late refusals, and 3 reads without an answer in 10 s. Most came in the flood's first seconds, so probably no stall had made them overdue.
A read of 1,440 windows holds the `scan` worker for 0.1 s on a shared core with little data, and the leader admits reads by how long the last ones took. I did not trace the check's own run.

## The controls

The aim was fewer. These went: the rest after a refusal under TLS, the choice between skipping and closing, and the longer deferral of accepts in overload. These came:
savings for handshakes, the cut for a backlog of archiving, and sharing at the gateway. The 21 files that hold the controls had 112 numeric constants, and have 111.
**So the aim is missed.**

## Every run of the checks

All ran on four reserved cores of a busy machine, or on shared ones. No count was wrong, and every failure of the history check was `quick refusals`.

| Check | Results, in order |
|---|---|
| 378's script | Held three times |
| 379's script | Held three times, at 341,000 to 525,000 events/s. In two runs some senders were still behind after 50 s. |
| 380's script | Held once before these changes, at 509,000 a second. **Failed three times** at the end, at 93,000 to 217,000, and once more without the room for light senders, at 158,000. |
| Seed 11205 | Failed (137 violations), then passed with one flood of connections fewer. Nothing that bears on it had changed. |
| Seed 11301 | Failed (3), failed (24). A first run was void, since the machine's clock was stepped. |
| Seed 11201 | Failed (84), in the floods of connections and of reads. Two earlier runs were stopped to free the cores. |

## Left to do

[Bug 380](bugs/bug-380-spike-on-a-slow-core.md) is open.

1. Accept and refuse in one native pass. The limit on parsed requests, the early refusals in `http/arrivals.py` and the pacing of readers may then go.
2. Four controls refuse long reads: `serving/admission.py`, `serving/throttle.py`, `serving/sharing.py` and the estimates in `workers/fair.py`, with 21 constants. A fixed number in flight for each
   advertiser at the gateway, refused there by its own clock, should replace the last three.
3. While a resize brakes a partition, it refuses the neighbours too.
