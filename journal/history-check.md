# The history check

Written from the requirements and the user docs, without reading the source.
[The page in docs](../docs/history-check.md) lists the promises and the faults.

## Decisions

- Each record that is not a duplicate adds one to exactly one count. So a right answer counts the first *k* such records
  of its minute, and *k* is the sum of its counts. That makes provisional answers as checkable as exact ones, and turns
  "includes every saved event" into one comparison.
- Senders abandon some refused and unconfirmed events. If all were resent, a refusal that wrote could never be seen.
- Before its final reads, each advertiser saves one more late event. Everything before it in the log must then be
  counted, also records that nobody was told about.
- Retries share one bounded queue. With a task for each retry, a dead partition would use up the requests in flight
  and stop the load for healthy ones.
- Faults prefer leaders. At first many hit a node that had just returned and led nothing.

## Runs

One shared 32-core machine, while the code was still changing. No run found a wrong answer, a lost event or a failure to
recover, and no check was changed after failing.

| Seeds | Commits | Cluster | Events/s |
|---|---|---|---|
| 0 (no faults), 1, 4, 11 | ce9351d, edaa56b, a10e1f5 | 3 nodes, SQLite | 1,400 to 2,900 |
| 2, 7, 9 | ce9351d, 5f2c6cf, 6a7aaea | 3 or 5 nodes, etcd | 1,900 to 2,900 |
| 5, 12 | edaa56b, 5624a5a | 6 nodes in 3 zones; etcd, SQLite | 1,900 |
| 3, 6, 10, 13 | ce9351d, 5f2c6cf, a10e1f5, f586cea | 3 or 4 nodes; 10 with etcd | 49,000 to 59,000 |
| 8, by `--url` | 5f2c6cf | One clock 5 minutes ahead, then behind (libfaketime), with other nodes failing | 1,900 |
| The run in CI | 6a7aaea | 3 nodes, on 2 cores: 153 s | 950 |

As a control, all three folders and the metadata were put back by ten seconds under load. Fifteen checks failed, with
20,729 acknowledged events missing.

Two runs with `--may-wait` killed two nodes for good. With 9 nodes it passed, with 34 of 36 advertisers. With 6 nodes
it failed `substance`, rightly: the pair shared 4 of the 8 partitions, and only 13 of 32 advertisers could finish. No
answer was wrong, and status named the cause.

| Fault | Pause in acknowledgements |
|---|---|
| One leader killed, paused, emptied or damaged; a zone lost | 0.5 to 0.9 s |
| Two nodes paused | The outage, and up to 0.6 s |
| Two or all nodes killed | The outage, and 1 to 6 s |
| etcd alone | Under 0.1 s |
| Add and drain | Under 0.2 s |
| Rolling restart | 0.1 to 0.2 s, except as below |

## Found

- **A planned move paused acknowledgements for 1.08 s**, against a target of 250 ms, in two of three SIGTERMs of seed 10
  (60,000 events/s, etcd). All requests through the other two gateways were answered together, some with one
  unconfirmed event. Seed 13, at the same rate with SQLite and a later commit, paused for 0.10 s. The cause is not known.
- With one clock minutes behind and another node down, events are refused and answers are stale until that node is back.
- About 20 s after a fault, leaders are balanced again and partitions show as degraded for a moment, so
  `kestrel cluster wait` can take 30 s.

## Repeated after the fixes, and with the beat

Nineteen runs, up to five at once on the shared machine, with 190 faults of all 25 kinds and 44 million durable events.
All passed, and no check was changed. Seed 22 was run twice, to keep the logs of a slow recovery.

| Seeds | Commits | Cluster | Requests/s | Events/s |
|---|---|---|---|---|
| 25 | b06c6bb | 3 nodes, SQLite | 50 | 2,900 |
| 24, 34, 38 | b06c6bb, f67d018, f7b68e6 | 6 nodes in 3 zones; etcd, and SQLite for 38 | 50 | 1,900 |
| 23, 26, 29, 31, 37 | b06c6bb (two), 56b0ec4, f67d018, f7b68e6 | 3 nodes, etcd; rolling restarts only | 50 | 58,600 |
| 21, 30, 33, 36 | b06c6bb, 56b0ec4, f67d018, f7b68e6 | 3 nodes, SQLite | 1,200 | 5,200 |
| 22, 27, 22, 32, 35 | b06c6bb (two), 56b0ec4, f67d018, f7b68e6 | 3 nodes, 12 partitions, etcd | 1,500 | 6,400 |
| 28 | b06c6bb | 6 nodes in 3 zones, etcd | 1,800 | 4,300 |

The last three rows had the beat on, and between them met every kind of fault. A line added to `Beat.review` in the
tested copy logged it each second: it was kept in 58 to 90% of the gateways' seconds, counting restarts and the idle end,
and nearly always with parked connections.

- **Planned moves at 58,600 events/s with etcd.** Each rolling restart is three SIGTERMs. The 1.08 s did not return.
  The 0.91 s came before a SIGTERM, while the machine was overloaded and another cluster stalled in the same seconds. The
  other three pauses over 250 ms are unexplained.

  | Seed | Longest pause in each rolling restart, s |
  |---|---|
  | 23 | 0.27, 0.91, 0.13 |
  | 26 | 0.14, 0.21, 0.09 |
  | 29 | 0.13, 0.38, 0.10 |
  | 31 | 0.06, 0.25, 0.34 |
  | 37 | 0.07, 0.17, 0.06 |

- **`kestrel cluster wait` took 112, 51 and 50 s** after three faults with 12 partitions at 1,500 requests a second.
  It wants six steady seconds, and partitions kept turning `degraded`. Status in seed 32 showed a few missing copies at
  such moments, with every replica in step. The cause was new files whose third copy is late: see [bugs](bugs.md#found-by-the-independent-check-of-those-fixes).
- Two pauses of 2.7 s in seed 22 were the checker's own: it sent nothing for 2.6 s.

## Changed tests

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| Two planted bugs and the seal checks, 8a1914c | Yes. At 7171908 they ended in a `TypeError` in the stand-in and an `IndexError`. | Stricter. The test is unchanged and the oracle only gained checks, waived only for a `trust-disks` loss. The bugs now break P3 and P1. |
| The planted replay that erases an amendment, 615e549 | Not rerun | It still breaks P3, at seed 0. |
| `end <= used` after `trust-disks` | Yes. The earlier form was never committed; `end < used` fails at 8a1914c, seed 8, where the survivor held every record. | Yes. Without the skip all 12 seeds fail; without dropping a strayed replica, 6 do. |
| The stale banner, a10e1f5 | Too weak: it passed on a hidden banner and on a frozen age. | Stricter: visible, and at least 6 s. |
| No `time` column in a replay, d1c5987 | It described the old reads. | Yes: still an equality, with a smaller set. |

## The simulator's last read

Commit 5855d85 sends that read to the stored leader. The old step was wrong. At e6b4501, seed 8, it followed the view of
a node that the simulator itself keeps up to 3 s behind, got a correct `NotLeader` from the last term's leader, and did
not retry. The stored leader answered, and the view caught up within a second. The new step is as strict: one attempt,
the same 1.5 s, a confirmed read and the same oracle. It no longer samples a view, but that class is the simulator's own.

## After the rewrite of the archive's reader

Ten local runs on `757da16`, seeds 7200 to 7209, by a checker who wrote none of the code, injected all 28 faults at up to
58,600 events/s. All passed. One failed node paused acknowledgements for at most 0.72 s, a lost zone for 0.52 s, and a
planned move for 0.17 s. One run upgraded from `fd74e5b` node by node under faults. A folder written by that commit gave
the same 57 answers under the new one, and the other way round. Of 234,920 single flipped bits in Parquet footers and page
headers, none gave a wrong value.

On five separate machines with etcd, seed 6101 passed 590 s at 7,700 events/s:

| Fault | Longest pause |
|---|---|
| Power cut of one machine; of two; of all, twice | 0.55 s; 12.3 s, with 10 s of downtime; 8.2 and 7.9 s, with 6 and 5 s |
| Two-way cuts of one machine and of two, which the checker could still reach | 2.6 s |
| One-way cuts, in each direction | 0.70 s |
| A disk at 20 operations a second; a full disk; clocks 5 minutes ahead and behind | Under 0.54 s |
| A machine destroyed, and replaced | 0.54 s |

Simulator seeds 30,000 to 39,999 passed on `8418cc7`.
Three more history checks, seeds 7300 to 7302, passed after the last change to the source, `700d92e`.

## Power cuts, cut links and a lost quorum

Packed batches, the witness and ids on disk had met only killed processes, which keep their unsynced writes. The runs on
separate machines are below; no check was changed for them. Seed 8101 also passed on `2d2ee33`.

One run each, on virtual machines with one or two cores and a real etcd. A power cut drops every unsynced write. The first
row is of commit `3c2dc5b`, and the others of `2d2ee33`.

| Cluster and load | Faults | Verdict |
|---|---|---|
| Six machines, 4 partitions; `--seed 8101 --rate 20000 --duration 485` | Power cuts: nine of all machines, two of two and four of one, eight of them within 4 s after a closing. Nine cuts of the network, four of them one-way, and three of a lone gateway. | Passed, with 9.4 million durable events and 16 activated epochs. Saving resumed within about 5 s after all machines restarted. |
| Five machines, 10 partitions, two of etcd's three members; `--seed 8102 --rate 5000 --requests 1000 --duration 485` | The same, less those of the missing machine | Passed, with 1.9 million durable events |
| A control: five machines on which `fsync` does nothing | The same, then `trust-disks` | Failed, as it must. The cluster stopped at the first power cut, and afterwards 59,934 acknowledged events were missing. |
| 93 machines, 267 nodes, 32 partitions; `--seed 8116 --duration 110 --settle 60 --may-wait` | Nine machines are cut off at once and for good: the coordinator, seven leaders, a gateway, and two replicas of one partition | Passed. That partition's three advertisers waited, and status said why. The other 125 paused for at most 2.7 s, and finished. |

- **A pass means little unless the cut really drops writes.** So a third cluster got the same faults with `fsync` turned
  into nothing. After the first cut all ten of its partitions waited, and said that their disks could not vouch for the log.
  After `trust-disks` sixteen checks failed.
- **The default load never writes a run of ids**: 3,000 events/s stay under 262,144 ids in a partition. Seed 8101 had
  20,000 on four partitions, and runs were on its disks. For two minutes the disks were capped at 500 operations a second,
  to widen the gap between a write and its sync.
- Two machines did not start. So seed 8102 had no spare member of etcd, and single failures stopped its takeovers.
- **The lost quorum.** I asked for 100 machines and got 93. The victims were drawn from status until exactly one partition lost
  two replicas. No epoch could be activated meanwhile, so that run says nothing of switches. The waiting partition's log was
  never read, so its answers got only the checks that need none.

On one machine, whose cores were heavily shared:

| Seed | Commit | Run | Verdict |
|---|---|---|---|
| 8001 | 2d2ee33 | etcd, 4 partitions, 17,000 events/s, 12 faults | Passed |
| 8004 | 2d2ee33 | A bucket; 19 faults of parts and of the bucket | Passed |
| 8016 | 2d2ee33 | 24 nodes, of which the coordinator, six leaders and one quorum were killed | Passed, with 44 of 48 advertisers |
| 8201 | 2d2ee33 | Six network namespaces; 16 cuts, some one-way and some between only a few pairs | Passed |
| 8002 | 4279e98 | etcd, 1,200 requests a second, 17 faults | **Failed** `completion` |
| 8003 | 4279e98 | etcd, 10 disasters | **Failed** `live counting`, twice |

Neither failed run gave a wrong answer or lost an event.

- **A pause that came too late** (8002). A request to pause an epoch lay for about 20 s in a frozen node. Its client gave up,
  paused through another gateway, and resumed. When the node woke, the epoch was paused again. It was then activated, and
  stayed paused for good, while status said "healthy" and listed a replay.
- **An archive that was back, and counts that were not** (8003). I first blamed the false clocks, since the failure came in
  that disaster. The cause was the one before it. A recent archive had been lost and put back, and its partition's live
  windows got 503 for 110 s more, until they closed. The error still said that no copy could be read, and
  `kestrel cluster wait` passed twice meanwhile.
- The second failure of 8003 was [libfaketime's doing](#three-failures-judged).
- An ordinary restart of all nodes linked unlisted files into `salvage/`, archives among them, where retention never reaches.
- For the minute before dead nodes count as gone, status said of their files that "no node can take them", and advised
  adding a machine, with 240 nodes up.

## Breakdowns, verdicts, evidence and tops

- **A breakdown names no position**, and late events keep changing even its exact minutes. But it reads one prefix of the
  advertiser's log, and its total says how long that is. So it is checked exactly, during the faults, and not only at rest.
- **Neither it nor `/v1/log` says which epoch judged a minute.** Readers' sightings before and after the request bound the
  epoch, and one epoch within the bounds must explain the whole minute.
- **A top that agrees with the recount is replaced by the whole answer**, so the checks of versions and inclusion needed no
  second form.
- The idle streams that make a gateway start more processes first ran on the checker's own loop. With TLS it then sent 580
  events/s of 1,500. They have a process of their own now.
- Two short trials on a starved machine activated no epoch: a replay took 17 s and its preview over 10 s. For a while
  each run began with an activated replay. That met `substance` without any epoch being staged or cancelled, so it was taken out
  again. On two cores the short run activates 5 epochs and cancels 16.

### Three failures, judged

| Failure | Who was wrong | Now |
|---|---|---|
| 8002: a pause took effect after a resume | The check. Only a problem promises that nothing was written, and this request got no answer. Status was wrong to be silent. | The operator resumes again, once status names the pause. Each unanswered pause excuses one such sighting, and any other fails. `late-pause` causes it on purpose. |
| 8003: no counts after an archive was back | Neither broke the documents, but `cluster wait` is the gate for going on, and it passed. | It waits, for 42 to 84 s in three runs. The check only gained a demand: answers within 30 s of its passing. |
| 8003: one advertiser without an answer after `clocks-ahead` | libfaketime 0.9.10 | The same jumps and limits, with two of its faults worked around |

My first guess for the last was the file that libfaketime reads at every look at the clock, 5.9 µs against 0.06. With its cache
on, the nodes were as slow. The cause was that it ends timed waits on the monotonic clock at once, if only the wall clock is
false, so threads spin for the interpreter lock. Three busy threads made 70,682 context switches and used 1.48 s of CPU, against 113
and 0.19 s. `FAKETIME_FORCE_MONOTONIC_FIX=0` gives 146 and 0.20 s. The run with the cache was stopped, stuck in `clocks-behind`.

The next run of 8003 failed `recovery`. In that mode libfaketime also fails every `time.sleep` with EINVAL, and a standby's fold had
just begun to rest between files. The nodes now get a `sleep` that uses `select`. That run also showed a fault of Kestrel's: status
kept a failed warm-up as a warning after the replica had become a plain follower.

### Runs

One machine, with about three runnable tasks for each core, so replays were few, and one run fell far short of its rate.

| Seed | Run | Faults | Verdict |
|---|---|---|---|
| 8002 | etcd, 1,200 requests a second; 2,022 events/s of 6,000 | 10 | Passed |
| 8005, 8006 | Up to three serving processes on each gateway, with TLS and without | 17, 21 | Passed |
| 8007, 8008, 8009 | All 19 disasters between them | 11 each | Passed |
| 8010 | Six nodes in three zones; urgent rules over replays | 21 | Passed |
| 8011 | A bucket | 7 | Passed |
| 8001 | etcd, 4 partitions, 19,199 events/s | 7 | Passed |
| 8003 | The disasters that had failed, with both workarounds | 11 | Passed |

## The last check of 0.2.0

All runs had the source of `e945f02`. Each was made once, and no check was changed.

**Power cuts.** Seed 8101 on six machines got the same 15 power cuts and nine cuts of the network as before, and passed with
9,402,247 durable events. The longest pause was 15.9 s, of which all machines were off for about 11. The control without
`fsync` and the lost quorum on many machines were not repeated.

| Seed | On one machine | Faults | Durable events | Activated epochs | Verdict |
|---|---|---|---|---|---|
| 8001 | etcd, 4 partitions, 19,522 events/s | 10 | 4,685,285 | 23 | Passed |
| 8002 | etcd, 1,200 requests a second; 5,003 events/s of 6,000 | 16 | 1,200,609 | 14 | Passed |
| 8003 | etcd, disasters | 10 | 1,370,456 | 6 | Passed |
| 8004 | A bucket | 20 | 1,396,066 | 63 | Passed |
| 8005, 8006 | 750 idle streams at each gateway, with TLS and without | 29, 30 | 692,965; 694,904 | 54, 67 | Passed |
| 8007, 8008, 8009 | All 19 disasters between them | 14, 11, 15 | 780,357; 926,072; 907,735 | 13, 12, 11 | Passed |
| 8010 | Six nodes in three zones | 31 | 694,382 | 71 | Passed |
| 8012 | etcd; the five faults that no other run had drawn | 12 | 348,418 | 8 | Passed |

Recovery from `lose-recent-archive` took 104, 119 and 139 s, against a limit of 150. No other recovery took 30 s.

**The simulator failed three seeds of 9,900**: 2160117, 2180926 and 2604118, each with "two replicas' timelines differ".
Another 560 seeds with `--serving` passed, as had 3,140 on `930a816`. All were new, from 2,000,000 up.

Decoded, the two checkpoints were equal each time. Only the order of their files differed. `FileTable` encodes by kind, and
a kind whose last file was deleted kept its place in that order, except on a replica that had since restored a checkpoint.
The table now drops an empty kind, and all three seeds pass. That is the only change to the source since these checks.

`kill-history` destroys only one of the two history nodes, so `destroy-history` was added afterwards, by a developer. Seed 8013, with
`--bucket --faults destroy-history,bucket-down,bucket-paused --duration 100`, passed on `394adcd` with 290,961 durable events.

## After the short ways for crowds

**The problem.** Gateways had gained a poller for parked connections, a backlog of polls, a lobby for new connections and a
quick beat. All lie between a client and its answer, and all begin only at loads that the check's few readers never made.

**What was added.** `--pollers`, `--senders` and the fault `rush`. Counters in a copy of the source showed what each reaches:

| Load | Reached |
|---|---|
| 500 pollers and `rush`, on 5 cores | The poller about 61,000 times, the backlog 4,400, the lobby 2,700 |
| 400 pollers, on 22 cores | The backlog, and never the poller. Probably each serving process got under the beat's 80 polls a second. |
| 900 pollers, on 22 cores | Both |
| 1,500 requests a second with no idle connections | Never the quick beat. That option was dropped. |
| `--senders 130` | The quick beat |

A planted bug, in which the poller sends its connection's previous answer, passed with 400 pollers, and broke 15 checks with 900.
Another passed, which kept a view's answer when its counts changed. It looks harmless, since the answer's label is compared too.

**The history nodes had few tasks to lose.** `kill-history` and `destroy-history` paused them first, and a paused node gives no
turn. They now stop only the workers. With seed 9008, leaders saw 2 tasks fail in 14 faults before, and 3 in 5 afterwards.
It is still not certain: a replay may not come within 8 s.

### Runs

Six runs before the last changes to the source passed, with 107 faults (seeds 9001 to 9004, 9006 and 9007). Those below had the source of
`3c2dc5b`. Twelve ran side by side on 22 cores, with up to seven runnable tasks for each, so replays were few and
two fell far short of their rates.

| Seed | Run | Faults | Durable events | Activated epochs | Verdict |
|---|---|---|---|---|---|
| 8001 | etcd, 4 partitions; 16,126 events/s of 20,000 | 7 | 3,870,293 | 8 | Passed |
| 8002 | etcd, 1,200 requests a second; 2,411 events/s of 6,000 | 12 | 578,611 | 6 | Passed |
| 8003 | etcd, disasters | 10 | 1,306,882 | 2 | Passed |
| 8004, 8017 | A bucket | 16, 8 | 1,267,197; 317,161 | 29, 40 | Passed |
| 8005, 8006 | 750 idle streams at each gateway, with TLS and without | 19, 20 | 610,060; 663,607 | 25, 28 | Passed |
| 8007, 8008, 8009 | Disasters | 11, 10, 12 | 750,710; 889,997; 865,492 | 4, 5, 4 | Passed |
| 8010 | Six nodes in three zones | 18 | 668,284 | 27 | Passed |
| 8014 | 500 pollers | 21 | | | **No verdict** |
| 8014 | The same, with the check mended | 29 | 518,938 | 57 | Passed |
| 8015 | 130 senders; 498 events/s of 6,000 | 12 | 99,669 | 4 | Passed |
| 8016 | etcd; faults that no other run had drawn | 12 | 316,866 | 21 | Passed |
| 8018 | 900 pollers | 10 | 124,131 | 17 | Passed |

The first run of 8014 never ended, and its record was lost. The cluster was healthy and every epoch had finished. A profile
showed only pollers still running: on Python 3.11, `asyncio.wait_for` drops a cancellation that meets its result. They now use
`asyncio.timeout`, with the same limits.

Recovery from `lose-recent-archive` took 106 and 113 s, against a limit of 150. No other recovery took 30 s.

**Power cuts.** Seed 8101 on six two-core machines, with the same source, got the same 15 power cuts and nine cuts of the network as before.
It passed with 9,389,329 durable events and 16 activated epochs. The longest pause was 16.7 s, with a cut of all machines, and
no node logged an error. The control without `fsync` and the lost quorum on many machines were not repeated.

### Changed tests

A model that had written none of them read each change to an existing test. Nine bugs were planted for the changed tests to find,
and they found all. Two changes were undone:

- A sleep of 3 s before a gateway was cut off. It hid that a node which is cut off before its first pong never said so, which is now mended.
- The workers' tests had lost their short limit on hanging. Only the test with a slow bucket keeps the product's limit.

## Shortages, hang-ups, limits and overload

**The problem.** 0.2.0 passed every run above, and still lost acknowledged events when it ran out of descriptors. No fault took a
resource away, and no client misbehaved. The front, serving and billing were then rebuilt, and two feeds were added.

### Decisions

- **Real limits, and no shim.** `prlimit` on a running node reaches native libraries too. That is how the bucket's client was
  found to panic. The limit moves between nothing and a little to spare, so that calls fail at different depths.
- **A flood's request is a campaign.** Floods send millions of events, too many to keep serials for. With the request's number as
  its campaign, one total for each advertiser shows whether a refused request wrote anything, and a saved one everything.
- **The kernel times a refusal.** A flooding client is itself overloaded, so its clock would blame Kestrel for its own lag.
  `TCP_INFO` gives the time between the last byte sent and the last received.
- **The cluster shrinks, and the flood stays small.** Each node is confined to one core. 150 connections for each gateway
  were not enough: 35 of 17,211 requests were refused. With 400, over a third are. Connecting costs the client as much as a
  gateway, so that flood puts all nodes on one core, and even then often causes no refusal.
- **Spend names no position or epoch**, so during the run it is held between bounds, and only at the end is it exact.
  My first upper bound counted duplicates too, and a doctored record passed it.

### Found

No run lost or doubled an event. One gave wrong answers.

| Seed | What clients or operators saw | Cause |
|---|---|---|
| 10072 | **Two pipelined polls got each other's answers**, once in 270 s with 400 pollers. | With 64 sockets ready, the native reader asked the kernel again, and could read one socket twice. The same could drop a piece of a POST. |
| 10011 | A node that ran out of memory hung for good, so nothing restarted it. | `Thread.start` waits for ever if the thread can't get its first frame. |
| 10031 | A lack of descriptors ended a node with a bucket. | The bucket's client builds its runtime on first use, and its panic is no `Exception`. |
| 10091 | After the first cure for that, nothing was ever uploaded. | My wrong guess: I advised catching the panic, and had not tried it. The library stays broken afterwards. |
| 10033, 10051 | Reads got 500 without descriptors. | A time zone's file was opened in the handler. |
| 10014, 10020, 10040 | Hundreds of reads got their 429 after up to 2.6 s. | Their age left out the wait before the serving process took the connection. |
| 10022, 10024, 10032, 10050 | Refusals of events took up to 1.03 s. | The deadline left too little for the turn that sends them. |
| Simulator, 39 and 62 | A repeated invoice got no answer in 2.5 s. | It waited for the slower drafting worker. |

All were mended. Seeds 10031, 10040, 10050, 10051 and 10072 then passed with the same options.

### Where the check was wrong

| Seed | It demanded | Why that was wrong | Now |
|---|---|---|---|
| 10001 | Two pauses for two sightings of a paused epoch | One read overlapped the resume, so both saw one late pause. | One pause explains all the sightings that it can. A second model reviewed this change to an older check. |
| 10012, 10021 | That one pass of `/v1/changes` brings all that readers had seen | A pass can span pages, and a switch in its middle leaves a window to the next pass. Nothing was skipped. | Two passes |
| 10022 | That a breakdown of the network lists every row | The floods' campaigns filled its 100,000. | After a flood it groups by other fields. |
| 10021 | That status never names `trust-disks` while memory is short | Two nodes had really ended, and it advised starting them first. | Only while descriptors are short |
| 10033, 10034 | That a node without memory has ended a second later | It took 30 s, now 3, and nobody restarted it. | The check supervises until all are healthy, within the same 150 s. |

A stream's closing `event: error` now counts as a failed read, which must be a 429 or 503. The faults of workers also hit `books` and `spend`.

### Changed tests

I read every change to a fault test since 0.2.0. Nine were weaker than what they replaced, and their owners made them as
strict again. That alone exposed three faults: two in admission and credits, and one in how a crowd of polls held the loop.

| Test | Had become weaker by |
|---|---|
| Only a flood is refused | Allowing 1% of light requests to be refused |
| Three times the capacity | No bound on a turn, and twice the time to recover |
| A congested leader | No demand that it stays busy, or that its queue is short |
| Senders pass a crowd of readers; one takeover slows no other stream; the loop has turns during a flood | Deletion without a successor |
| Clean restarts beside a dead node | A client that knew the true route |
| The simulator's invoices | Excusing any minute that an invoice left out |
| Takeovers during an epoch | Counting the coverage of a seed without a takeover |

That last test and its twin for undoing now try further seeds until each kind of record has met a recount. Their old seeds still run.

## The last check of 0.3.0

The source of `00fabf7` is that of the release, but for the bucket's fix in `73bb677`. `ae5fdc0` is earlier by a change to
the listener and one to streams. Each run was made once. These had an idle 4-core machine, and about 2,000 events/s beside their floods:

| Seed | Commit | Faults | How many | Durable events; of floods | Verdict |
|---|---|---|---|---|---|
| 10112 | 00fabf7 | Drawn from all, with etcd | 21 | 636,860; 1.3 million | Passed |
| 10113 | 00fabf7 | Drawn from all | 15 | 633,487; 6.5 million | Passed |
| 10111 | 00fabf7 | Descriptors, memory, hang-ups and the largest rates | 12 | 577,831; 2.0 million | Passed |
| 10072 | 00fabf7 | Parts, with 400 pollers | 20 | 784,757 | Passed |
| 10110 | 00fabf7 | Floods | 7 | 520,805; 25.7 million | **Failed** `quick refusals` |
| 10084 | ae5fdc0 | All 16 strains | 17 | 768,916; 15.9 million | Passed |
| 10085 | ae5fdc0 | Drawn from all, with etcd and 300 pollers | 24 | 770,418; 0.9 million | **Failed** `quick refusals` |
| 10086, 10087 | ae5fdc0 | Drawn from all; 600 requests a second, and five nodes with etcd | 24, 22 | 644,652 and 771,862; 3.5 million | Passed |

On a busy machine, seed 10090 with 15 disasters on `ae5fdc0` **failed** `advice`. Seed 10092, with a bucket and no descriptors, passed on `73bb677`.

**The simulator** passed 500 new seeds with `--serving` and 500 without on `00fabf7`, from 3,201,800 up. Another 740 without had
passed shortly before. A seed with `--serving` takes about 35 s.

### On separate machines

A power cut drops every unsynced write. The control without `fsync` was not repeated, and no link was cut.

| Cluster and load | Faults | Verdict |
|---|---|---|
| Five 2-core machines with etcd, 4 partitions; `--seed 10103 --rate 20000 --duration 300`; `ae5fdc0` | Under load, four power cuts of all machines, three of them at a closing, and one of one machine. Disks were capped at 500 operations a second for most. One more cut of all followed the load. | Passed, with 5,850,021 durable events and 17 activated epochs. The longest pause was 6.5 s. |
| The same; `--seed 10101 --duration 420`; `e8100a2` | Four cuts of all, one of two and one of one | Passed, with 8,194,512 durable events |
| 250 one-core machines with three nodes each: 12 gateways, 48 stores and 690 history nodes; 16 partitions; etcd on three more; `--seed 10104 --rate 5000 --duration 150`; `00fabf7` | Two leaders' machines were destroyed. Then all 248 lost power at a closing. | Passed, with 728,048 durable events and 3 activated epochs. Saving paused for 0.74 s at each loss, and for 16.5 s at the cut. |

### Still open

- **A 429 can take more than a second.** With three nodes on one core and 4,500 reconnecting clients, 1,713 of 5,076 refusals
  took up to 1.39 s (10110), and 2,632 of 8,438 up to 1.85 s (10085). Seeds 10060 and 10082 failed alike. With a core for each node,
  the slowest of the 17,018 refusals of events and reads in 10110 took 0.81 s. Earlier, single ones took 1.06 and 1.08 s (10083, 10080),
  and through TLS relays 40 took over a second, one of them 2.6 s (10071).
- **Status went on calling an archive lost for 55 s after it was put back**, although `cluster wait` had passed, and named `accept-loss`
  as the last resort (10090). It stopped at the next closing. The cause was not traced.
- **One read got a 500 while memory was short**, because Arrow could start no thread in a worker (10080).

## Mended afterwards

- **Seed 10090.** A file stayed *absent* until its backfill, which waits until all its windows have closed and every other file of
  those minutes is back. Status read "absent" as "no copy can be read". `cluster wait` asks the holders instead, so it passed. Following
  the advice would have lost nothing, since `accept-loss` reads the file first and refuses. The leader now tries such files each
  second, and logs a `Found` record, so status and errors agree, also after a takeover. With `--seed 10090 --rate 1000
  --duration 280 --faults lose-archive,lose-recent-archive,hostile-parameters`, `aa2bf32` failed `advice` and `bd4a9ba` passed, in one run each.
- **Seed 10080.** See [errors of shortage](errors-of-shortage.md).

## After the sockets lost their transports

**The problem.** The front stopped using asyncio's transports, serving got new fetches and caches, a generation's ids moved
between tables, and the standby began to fold later. A model that wrote none of it read most of those changes, and then ran the checks below. No
check was changed. **No run lost or doubled an event, or gave a wrong count.**

### Raw connections

The history check's clients are mostly well behaved, so throwaway scripts tried the front on three local nodes, with TLS and without.

| Tried | Result |
|---|---|
| 120,000 answers to random scripts: pipelines, pieces, half-closes, resets, HTTP/1.0, `Expect`, chunks, and moves between processes. Each answer names its request. | Two faults, below |
| 74,000 answers to requests with mutated bytes | No 500, and no process ended |
| Expiry and revocation, on repeated heads, known polls and streams | Nothing that was sent afterwards got a 200 |
| Readers of 8 to 12 MB at 400 kB/s, and readers that stall | The slow got everything, and the stalled were dropped |
| 30,000 short connections to one gateway | Its sockets and memory stayed level |
| 60 seeds of up to 1.4 million ids in uneven batches, against a plain array | The same flags |

- `HEAD` of a stream ended its connection, although requests were pipelined behind it. Mended in `7fc43f2`.
- Found by reading: an error in a serving process's pass over its sockets was only logged, and would have left them unread
  and open for good. Mended in `117c162`.
- **Still open, and in `aa2bf32` too:** the HTTP version is kept for each connection. So an HTTP/1.0 request that is pipelined
  behind `HEAD` of a stream makes that answer say `Connection: close`, and another answer still follows.

### Runs

Each was made once, on three or four cores of a shared machine. The source changed once more after `0d889fa`: `80896ac` took out
that commit's slow start for bulk, and no run here was made on it.

| Seed | Commit | Options | Faults | Durable events | Verdict |
|---|---|---|---|---|---|
| 11001 | 4beae80 | `parts`, 300 pollers | 13 | 384,469 | Passed |
| 11002 | 08d12f8 | `strains`, beside other tests on its cores | 18 | 916,118 | **Failed** `quick refusals` |
| 11003 | 3ec209d | Only `flood-connections`, for 100 s | 4 | 192,956 | **Failed** `quick refusals`, and `substance`: it activated no epoch |
| 11003 | aa2bf32 | A control: `flood-connections` and `flood-reads` | 3 | 173,859 | **Failed** `quick refusals` |
| 11004 | 757d5cb | TLS; floods, shortages and relays | 10 | 389,065 | **Failed** `quick refusals` |
| 11005 | 160c458 | 750 idle streams at each gateway, 300 pollers | 9 | 463,279 | Passed |
| 11006 | bc88499 | Floods and kills | 7 | 385,017 | Passed |
| 11101 | bc88499 | `strains` | 19 | 918,832 | Passed |
| 11102 | bc88499 | etcd, 4 partitions, 9,603 events/s | 17 | 2,881,002 | Passed |
| 11103 | bc88499 | etcd, all 19 disasters | 19 | 1,012,646 | Passed |
| 11104 | bc88499 | A bucket | 15 | 580,989 | Passed |
| 11105 | bc88499 | TLS, 200 pollers | 19 | 409,127 | Passed |
| 11201 | 0d889fa | `strains` | 19 | 921,457 | **Failed** `quick refusals` |
| 11202 | 0d889fa | etcd, six nodes in three zones | 13 | 858,378 | Passed |
| 11203 | 0d889fa | TLS; floods of events and reads, descriptors and relays | 10 | 374,802 | Passed |
| 11204 | 0d889fa | etcd, disasters | 11 | 568,656 | Passed |
| 11205 | 0d889fa | Floods of connections and events, and kills | 7 | 328,536 | **Failed** `quick refusals` |
| 11206 | 0d889fa | TLS, 750 idle streams, 300 pollers | 11 | 232,250 | Passed |
| 11207 | 0d889fa | A bucket | 10 | 552,882 | Passed |

**The simulator** passed every seed, all from 4,000,000 up: on `0d889fa` 800 without `--serving` and 200 with it, and on `bc88499` 60 and 416.

**On separate machines**, `bc88499` passed `--seed 11110 --rate 20000 --requests 200 --duration 240` with 4,635,103 durable
events and 15 activated epochs. Five 3-core machines ran etcd and 4 partitions, at about half their CPU, with disks capped at 500 operations
a second. Under load, all lost power four times, within 3 s before a closing, and single ones twice. The network was cut four
times, twice one way. One more cut of all followed the load. Saving paused for at most 6.6 s at a cut of all, and 0.87 s
otherwise. No node logged an error. The control without `fsync` was not repeated.

### Late refusals

| Seed | Flood | 429s over a second | Slowest | No answer in the client's 2 s |
|---|---|---|---|---|
| 11002 | Connections, on a shared core | 3,054 of 8,291 | 1.92 s | 9,159 of 19,619 |
| 11003 | Connections, four times | 43 of 6,669 | 1.03 s | 3,330 of 71,980 |
| 11003, `aa2bf32` | Connections | None was refused | | 357 of 17,220 |
| 11006, 11101 | Connections | 0 of 6,277 | 0.99 s | 5,869 of 37,039 |
| 11201 | Connections | 839 of 7,311 | 1.30 s | 480 of 25,936 |
| 11205 | Connections, three times | 36 of 6,034 | 1.10 s | 554 of 67,809 |
| 11004 | Events, under TLS | 75 of 2,947 | 1.18 s | |
| 11203 | The same, with refusals after 0.25 s | 0 of 5,014 | 0.61 s | |

- **Three nodes on one core still refuse late** when 4,500 clients keep reconnecting. The runs without a late 429 left a sixth of
  their requests unanswered, which `quick refusals` does not count. Since `f8c2543` that is 1%.
- My first reading was that this had improved on `aa2bf32`. But those figures came from another machine, and here the control
  refused nothing in its one flood. Its one late 429 was a read's, after 1.08 s.
- **In `flood-reads`, 2 to 9% of the reads get neither an answer nor a 429 within 10 s.** The control had 5 and 8%. The cause was not traced.

### Changed tests

I read the changes to existing tests since `aa2bf32`. Three had become weaker, and are as strict again.

| Test | Had become weaker by |
|---|---|
| Leaders leave a slow machine, in the simulator | A pulse fixed at 0.08 s, where the product's is 0.1 s |
| Probes that are answered without the parser | Deletion without a successor |
| A client is refused when no descriptor is left | No check of the cause |

- Some tests went with their mechanisms: refusing a half-closed connection unread, diverting at the listener, and the writeback thread.
- The descriptor test now sets its limit above the highest open descriptor. It still uses them all up.
- A new test of a crowd of streams had its limit raised from 64 to 96 in one turn, since three slices of 32 can meet. With the slices
  taken out it sees 256, and fails.
- The benchmark's imitated delays and disks did nothing from `88a6493` to `28a1b5a`, because they wrapped a method that was gone.

## Serving instead of refusing late

**The problem.** Seeds 11201 and 11205 failed `quick refusals`. So `3bd0aa9` served any new request that had waited over 0.8 s,
instead of refusing it. Both seeds then passed, but clients fared worse, and `3d80e7c` reverted it. **Their failures on `0d889fa` stand.**

Each run was made once on `3bd0aa9`, on four cores, while the test suite ran on others. No check was changed.

| Seed | Options | Faults | Durable events | Verdict |
|---|---|---|---|---|
| 11201 | `--faults strains --duration 480 --rate 2000` | 18 | 922,404 | Passed |
| 11205 | `--faults flood-connections,flood-events,kill --duration 170 --rate 2000` | 7 | 328,389 | Passed |
| 11301 | `--tls --faults flood-connections,flood-events,flood-reads --duration 240 --rate 1500` | 6 | 344,321 | Passed |
| 11302 | `--duration 240 --rate 2000` | 17 | 463,212 | Passed |

The simulator passed 100 seeds from 4,100,000, without `--serving`.

### What the passes hid

These are the floods of connections, whose clients wait 2 s. `quick refusals` counts only the 429s that arrive.

| Seed | Commit | Requests | 200 | 429 | Slowest 429 | No answer |
|---|---|---|---|---|---|---|
| 11201 | 0d889fa | 25,936 | 18,145 | 7,311 | 1.30 s | 480 (2%) |
| 11201 | 3bd0aa9 | 22,632 | 5,636 | 1,093 | 0.72 s | **15,903 (70%)** |
| 11205, three floods | 0d889fa | 67,809 | 61,221 | 6,034 | 1.10 s | 554 (1%) |
| 11205, three floods | 3bd0aa9 | 61,745 | 45,337 | 6,703 | 0.80 s | **9,705 (16%)**, 9,105 of them in one flood |

- The likely cause is that serving the oldest costs more than refusing them, so the queue grows until its clients have left.
  That was not traced. The machine was also busier than in the earlier runs.
- **It refused senders that half-close.** `has_hung_up` is true for them too, and the commit asked it of every queued `POST`.
  Of ten that reached an idle server together, nine got a 429. Without that clause all got 200.
- **Its changed tests were as strict.** The two in `test_listener.py` kept their assertions, and only put the new limit out of
  reach. The new one in `test_arrivals.py` had a single burst, so it could not show a queue that keeps growing.

### Still open

- **`quick refusals` passes a gateway that stays silent.** It needs a bound on the requests that get no answer.
- **Under TLS, a flood of connections gets almost nothing through** (11301). In two floods only 97 and 146 requests were sent,
  and 56 and 78 of those got no answer. The second cost six takeovers and paused saving for 8.5 s. There was no control on another commit.
- In `flood-reads`, 11% of the reads got no answer in 10 s (11201), and 15 to 16% under TLS (11301).
