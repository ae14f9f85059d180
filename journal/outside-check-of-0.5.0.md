# The outside check of 0.5.0

Earlier outside checks tried the new parts a few at a time, and their scripts were not kept. [This one](../checks/release/README.md) runs them all together, and is in the
repository. Its author wrote none of Kestrel, and built the model from the manual and from sample answers. It shares no code with the history check.

No run lost a saved event, or gave a wrong count or amount. Four runs failed: two through mistakes of the checker, one for lack of substance, and one through [bug 457](bugs/bug-457-a-copy-forgets-its-place.md), an outage that is now fixed.
The last one's repeat recovered, but failed too: three polls missed the 3 s of freshness.

## The promises

| Source | Promise | How the record is checked |
|---|---|---|
| P1 | A saved event is never lost, and counts once. | The raw log holds each acknowledged event once, as it was sent. Final counts equal the model. Resends may have another time and campaign. |
| The API | A refused event was not written. Each event has one outcome. Receipts last. | Some refused events are never resent, and must be absent. Each light sender's receipt must come true. |
| P2 | Versions never fall, and exact never turns provisional. A plain read is the newest. | This is checked for each reader, and across readers. A version has one content, in polls, streams and the feed. |
| P3 | An exact answer equals a recount. | Each exact window equals a recount of the log up to its `through`. |
| P4 | An answer has all that was saved before `as_of`, and is marked when that is old. | Each window lies between what was saved and what was sent. Without a fault or surge, each poll is under 3 s old, also in replays and resizes. |
| P5 | An event is counted before it is acknowledged. Light advertisers go on under overload. | A plain read has all that was saved before it began. No light advertiser goes 15 s without a saved event or a fresh answer. |
| P6 | Closed provisional counts are the first exact ones. | All such answers for a minute are equal. |
| Failures | One harmed machine doesn't stop counting. An old or empty disk vouches for nothing. The cluster recovers by itself. | The limit is 15 s again, and 150 s for `cluster wait`. One fault leaves a log only a lagging replica and a forgetful one. |
| Upgrading | Both releases run together, and a node can go back. New features and finishing wait for all nodes. Afterwards 0.4.0 is refused. | Each step is tried, while all other checks go on. |
| Spreading | No answer, cursor, receipt or invoice changes. Partitions spread and gather by load. | All other checks go on through the resizes. |
| Types, sums and views | They are exact and versioned. A view overflows above 10,000 keys. | Every comparison of a window includes them. Sums pass 2^64 millionths. |
| Replays | An active epoch governs its minutes, and no others. Nobody sees half a replay. | Each window's epoch must follow from the orders. |
| The feed | It skips no change. | Whenever `more` is false, the follower holds all that was saved and switched before. |
| Spend | It gives today's counts and amounts, also as differences. | Each answer lies within the bounds of the epochs and rates that were possible then. |
| Invoices | One never changes, equals a recount, and is rounded once. Adjustments carry later changes. | Each equals the model at its pinned position. All of them together equal the final counts at the final rates, to the cent. |

## Runs

Every run had TLS, three members of etcd and real power cuts. Nodes, etcd and clients shared five or six cores. Light senders offered 1,640 events/s.
*Faults* include the upgrade's restarts. *Stop* is a light advertiser's longest time without a fresh answer, apart from faults of several machines. A client waits 4 s for a paused gateway.
Only seed 11 was repeated, after a fix.

| Seed | Commit | Nodes, partitions | Aim | Faults | Resizes seen | Replays | Events | Stop | Result |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 4b221556 | 5, 3 | Upgrade; 18 kinds of fault | 32 | 39 | 19 | 17.7 million | 2.6 s | **Failed:** see below |
| 2 | 4b221556 | 4, 2 | The same | 30 | 37 | 16 | 19.3 million | 4.6 s | Passed |
| 3 | a9c2f677 | 6, 2 | The same, with a wide view | 34 | 28 | 17 | 20.1 million | 5.6 s | **Failed:** see below |
| 4 | d1230185 | 5, 2 | Every fault in a surge; false majorities; a drain | 12 | 22 | 8 | 39.4 million | 4.5 s | Passed |
| 5 | e9877ff3 | 5, 1 | Upgrade; spreading by CPU time, the default | 21 | 7 | 11 | 41.8 million | 2.1 s | Passed |
| 6 | 5839ba70 | 5, 2 | Surges while releases are mixed, and while finishing | 17 | 6 | 11 | 48.0 million | 4.4 s | Passed |
| 7 | 0970d2b1 | 4, 2 | Eleven calm minutes, and so gathering by load | 3 | 7 | 20 | 11.3 million | 3.8 s | **Failed** for substance. Every promise held. |
| 8 | 6ecb55b9 | 5, 2 | Upgrade; ten of the 20 kinds of fault | 24 | 22 | 11 | 25.1 million | 4.5 s | Passed |
| 9 | 6ecb55b9 | 5, 3 | Upgrade; the other ten | 24 | 18 | 14 | 15.1 million | 3.8 s | Passed |
| 10 | bea8678c | 5, 2 | Old and empty disks, and a power cut of all | 4 | 11 | 3 | 5.9 million | 1.8 s | Passed |
| 11 | 80792fea | 5, 3 | Upgrade; all kinds of fault; images on the host's disk | 24 | 18 | 10 | 1.4 million | | **Failed** to recover: bug 457 |
| 11 | 8f9f78b6 | 5, 3 | The same, with the same faults, after that fix | 34 | 42 | 15 | 13.2 million | 7.5 s | Recovered from every fault, with right answers. **Failed** freshness: find 5 |

- Seeds 8 and 9 are the repeat after the last fixes. One more fix, ae435089, came while they ran, and seeds 10 and 11 have it. That fix is about accepted losses, which no run reaches.
- Seed 7 had only three faults. It did gather by hand, but the checker counts only the resizes of healthy partitions, and saw none in that phase.
- Only seed 5 spread by CPU time. The others had a fixed `KESTREL_SPREAD_ABOVE` of 15,000 to 60,000. Only seed 7 gathered by load, as the coordinator's log confirms.
- No view overflowed before seed 8, for which the wide view got more keys.
- Of the 688 refusals of events without a fault in seeds 1 to 9, one took over a second.

## What was wrong with the checker

The kept records of seeds 1 and 3 pass with these corrections. The last two rows were reviewed by someone who didn't write them, and found as strict.

| Seed | False alarm | Correction |
|---|---|---|
| 1 | Sums of clicks differed in thousands of windows. | The cap keeps the first clicks in log order, and the model had used the order of sending. |
| 1 | The heavy advertiser's sums were too high by 2^64. | The model had overflowed. Kestrel had not. |
| 1 | Spend had too many `missing`. | Events of minutes without a sum count as missing, as the manual says. |
| 1 | Gateways of 0.4.0 gave 422 for `?wait=`. | That is documented, and allowed until the upgrade is finished. |
| 1 | Streams showed a replay's switch later than `active`. | That is documented. They get 3 s for the epoch, and none for events. |
| 1, 3 | Answers were marked stale without a fault. | The promise is about age. So `as_of` must now be within 3 s of the client's receipt, whatever the mark. Needless marks are counted. |
| 3 | An invoice had old prices. | It had been issued earlier than its client knew: see find 1. It is now priced by the rates at `issued_at`, which must follow a request. |

Seed 1's marks came when all partitions stood still for 1.6 s at once. The guess is a stall of the disk that all nodes shared with other work, but nothing measured it.
Later runs have a probe for that, and seeds 3 to 10 kept their images in memory. So their syncs were unusually quick.

## Seed 11: a partition waited after a power cut

After a power cut of all nodes, one partition said that its folders were copies, and still waited when the run gave up after 150 s. So that run has no final counts.

The fault `old_disk` put back a folder that `cp` had made, and never synced it. This host keeps dirty pages for ten minutes. So the power cut emptied files that the node had
once synced, on every node that had had that fault. `false_majority` can make such a copy too.

The run's images were gone, so this was tried again on three nodes, with two old disks in turn and then a power cut of all.

| The copies were | `identity` and `place` on those two disks afterwards | The partitions |
|---|---|---|
| Not synced | Empty | Waited, with the same message |
| Synced | Whole | Recovered |
| Not synced, with the fix of bug 457 | Whole | Recovered |

The first guess blamed the rig, and made it sync its copy. That was taken back, since an operator can forget to sync too, and the node was fixed instead. A run with the syncing rig was stopped after six minutes, unchecked.

The failed run fetched no raw log, so the model can't know which clicks were capped, and reports mismatches. Its answers from before the power cut pass once the sums of clicks, spend, and the wide view's
split of clicks into valid and invalid are left out. Its later answers were not checked.

## Can it fail?

`plant` falsifies a real record in 21 ways, such as a lost event, a falling version, a skipped page of the feed, or an invoice line that is off by one unit. Each must break the promise that it names.

| Record | Caught | The miss |
|---|---|---|
| Seed 2 | 20 | A window turned provisional, probably for a reader that saw it only once. That plant is now a falling version in a stream. |
| Seed 6 | 20 | An extra impression contradicted its type's count, which the model takes for too few. That plant is now in a sum. |
| Seed 9 | 20 | The plant for P6 met an empty delta, and changed nothing. It now needs counts. |
| Seed 9, with that mended | 21 | |

## Finds

| | Find | State |
|---|---|---|
| 1 | A request for an invoice got 503 from a gateway that was cut off. Its repeat elsewhere got 409, since the period was not yet exact. The invoice was issued 3.4 s after the 503, with the right amounts. | The API's page now says that such a write may come later. |
| 2 | A read with a cursor can be marked stale, with no `age_ms`, although it is under 3 s old. Seed 3 had six while a leader moved. Seed 7 had 79, mostly just after new epochs on spread partitions, when reads slowed from 0.1 s to 0.9 s. | Open, and on the safe side. A replica probably answers for the slow leader. |
| 3 | A stopping gateway logged an error from a timer that used its closed poller. | Fixed in cd88aaa3 |
| 4 | Nodes log `Fatal error on SSL protocol` from uvloop for connections that are already closed, mostly in overload. | Open. No answer was wrong for it. |
| 5 | In the repeat of seed 11, 3 of 3,510 polls without a fault or surge were not fresh. One got 503 after 3 s, 9 s after the cluster had recovered from a drain. Another was 3.1 s old, and marked stale. | Open, and not explained. Resizes and replays were under way, and the cores were not reserved. |

## Not covered

- The heavy advertiser's raw log was not fetched. Its windows are bounded and its final counts and invoices are exact, but P3 was not checked at each position.
- The time of refusals was only counted. The clients shared the nodes' cores, so they can't judge one second. Nor can they tell whether a stream's message was old when it was sent.
- Floods of connections or readers, and the standard load for longer than a surge.
- Wrong clocks, torn writes, flipped bits, lost or outdated etcd, accepted losses, and nodes that stay away for over a minute.
- Buckets, backups, retention, undos, staged replays, plugins, breakdowns, `top`, CSV, other zones and currencies, and midnight.
- Kinds of token, the pages, the Python client, imports and Kafka.
