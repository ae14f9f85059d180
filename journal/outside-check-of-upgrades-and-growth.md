# An outside check of upgrades, spread partitions, sums and sources

Release 0.5.0 adds several mechanisms at once. This check was made without having written any of them. It used real nodes as processes on one machine, whose
load average was 25 to 85 on 32 cores. So it judges answers, and says little about speed.

No run lost a saved event or gave a wrong exact count, apart from losses that were accepted on purpose, and the limit of find 3. One bug that costs availability is partly open.

## The promises

| Subject | Promise |
|---|---|
| Always | P1 to P6 of `docs/guarantees.md`. After an accepted loss, receipts and cursors get errors. |
| Upgrading | 0.4.0 and 0.5.0 run together, and any node can go back. New features get 409 until the upgrade is finished. Finishing is refused while a member is old, and survives crashes. After it, 0.4.0 is refused and harms nothing. The level never falls. `/livez` ignores the cluster's state. |
| Crashes | With one machine down, crashes of the others' processes cost seconds. A disk that went back vouches for nothing. Expired records leave the log within five minutes. |
| Spreading | No answer, version, cursor, receipt or invoice changes its meaning. A resend counts once across any resize. |
| Types, sums and views | They are exact, and follow their minute's epoch. A view adds up to the campaigns, and overflows above 10,000 keys. Amounts are rounded once, and missing values hold an invoice back. |
| Sources | No row of a source counts twice. A grown or mended file is taken, and any other is refused before anything is sent. |
| Restores | They need a choice about tokens. Ended tokens stay ended. |
| Plugins | A failing `open` hook makes the partition wait, and passes no event unjudged. |
| Admission | A refused event was not written. `?wait=` bounds the time of the answer. |

## Runs of the history check

A killed node now keeps a note in `/dev/shm`, so a kill no longer tests a power cut. The check got faults that delete the note, and faults that keep it while the disk goes back.
It also got `--spread`, under which six faults in ten come during a resize.

Each run but the last had 800 to 1,500 events/s for 200 to 300 s. *Steps* are faults and the steps of an upgrade. No run was repeated.

| Seed | Commit | Cluster and faults | Steps | Events | Result |
|---|---|---|---|---|---|
| 101 | 506e8d86 | Upgrade with etcd and TLS; faults while mixed; `--finishing kill` | 17 | 345,576 | Passed |
| 102 | 506e8d86 | Upgrade with a bucket; faults while mixed; `--finishing kill-all` | 21 | 428,458 | Passed |
| 103 | 506e8d86 | Power cuts, second crashes, and a log overwritten in place | 13 | 339,635 | Passed |
| 104 | ec2a2f1c | Spread on 5 nodes; kills, pauses, harmed disks, drains | 15 | 191,594 | Passed |
| 105 | ec2a2f1c | Spread with etcd; second crashes, emptied disks, lost metadata, a wrong clock | 8 | 212,718 | Passed |
| 106 | f008cab8 | Spread on 6 nodes; lost archives, a hanging rule, clocks ahead | 6 | 228,208 | **Failed** `live counting`: bug 387 |
| 107 | f008cab8 | Spread in 3 zones with TLS; a failing bucket, a lost zone | 10 | 228,052 | Passed |
| 108 | f008cab8 | Spread on 4 nodes; no descriptors or memory, hung workers | 11 | 225,683 | **Failed** `recovery`: bug 388 |
| 109 | 6f198b09 | Spread on 9 nodes with etcd; double failures, a lost zone | 17 | 182,307 | Passed |
| 110 | 6f198b09 | Spread on 6 nodes; links cut by nftables: wholly, for one side's connections, or by 25% loss | 15 | 227,577 | Passed |
| 111 | 0b77cf03 | Spread by load, with TLS; floods, hang-ups, failing serving processes | 9 | 191,398 | **Failed** `quick refusals` 24 times |
| 112 | 0b77cf03 | Spread with etcd; several empty or outdated disks, full or outdated etcd | 10 | 212,503 | Passed |
| 113 | 0abc96d1 | Upgrade with etcd; `--finishing power-cut` | 12 | 166,576 | **Failed** `live counting` 3 times |
| 114 | 0abc96d1 | Spread on 5 nodes; storms, power cuts, harmed disks | 17 | 151,608 | Passed |
| 115 | 10bb7363 | Spread on 4 nodes; kills, pauses and power cuts, for only 70 s at 600 events/s | 9 | 39,480 | Passed |

- Seed 111 matches known bug 113. The three examples that it printed took 1,020 ms, against a limit of 1,000. The machine was overloaded, so this doesn't show whether the new admission is better or worse.
- Seed 113 asked for more than is promised. `crash-beside-dead` crashed a node of 0.4.0, which keeps no note, so partitions waited for the third machine, as that release always does.
  The manual now says that this fault needs 0.5.0 on every node. All other checks of that run held.

## Runs against a model of sums

The history check has no typed events, so a second recorder was written, with its own model in exact fractions. It sent four types, with late events, resends and awkward
values. Replays kept changing rules, sums and views, invoices were issued by the minute, and nodes were killed, paused, emptied and cut from power.

Every window of every poll, stream and page of the feed was checked for one content for each version, and for views that add up. Polls were checked for order. Windows were also
checked to lie between what was saved and what was sent: all of them in the first run, and a sample later. At the end, minutes, roll-ups, the feed, spend and the sum of all invoices had to equal the model.
So did the counts of a cluster restored from a backup.

| Seed | Commit | Also | Faults | Events | Result |
|---|---|---|---|---|---|
| 1 | 506e8d86 | | 10 | 119,280 | Passed |
| 2 | 634a5984 | Begun on 0.4.0; `?wait=` | 11 | 102,880 | Passed |
| 3 | ec2a2f1c | Resizes on 5 nodes | 12 | 113,800 | Passed |
| 4 | ec2a2f1c | Resizes; `?wait=` | 14 | 90,680 | Passed |
| 5 | 0abc96d1 | All of these | 15 | 161,160 | Passed |
| 6 | 9ae402de | Resizes | 9 | 91,640 | Passed |

## Scripted stories

| Story | Result |
|---|---|
| Reads, writes and both releases' commands through each gateway, in seven mixes from all old to all new and back | The answers were equal but for added fields. New features got 409, or another 4xx at old gateways. 0.4.0 restored the new command's backup. |
| 0.4.0 started after finishing: also on an empty folder, and while etcd was down | It exited, and changed no data. |
| etcd lost in three mixes, and put back to before finishing | The level stayed 4, and later 5. Nodes could still go back at level 4. |
| etcd lost or outdated, while the machines that hold only stripes return late | Recovery waited for them. |
| 2.8 million ids with runs on disk, and samples resent after each of four resizes and power cuts | Each counted once. |
| A history begun by the real 0.3.0 gets its salt under 2.6 million events, resends, resizes and power cuts | Each counted once. |
| A spread partition with 64 logs, drains, escaped and numeric ids, overflowing views, lost files, restores, failing rules, a missing `open` file and an `identity` | Right, or marked `incomplete` |
| All disks of a stripe or a home lost, then `trust-disks` | Finds 1 and 2 |
| Sums and views with 34 odd values, rebuilt blocks, a rollback and expiry | Right. The manual's recipe for the feed gave find 4. |
| Sources that were mended, re-encoded, cut, raced during a kill, imported by 0.4.0 or restored | Right, but for find 3 |
| Tokens through restores of both kinds, and a lost etcd | Right |
| 18.6 million events in bodies of 8 to 30,000, with `?wait=` and paused nodes, on one log and on stripes | Every outcome matched the counts. Answers were up to 0.3 s past their `wait`, as timed by a busy client. |
| A record expires while one node is down and another's log is damaged | It had left both logs after 101 s, and all files after 278 s. |
| 1.2 million campaigns in one minute of a spread partition | Counts were right. A new view took 50 s to take effect, and the home's nodes ended as "failed repeatedly". There is no figure for one log to compare. |

Several first attempts failed or proved nothing through mistakes of the scripts, and were corrected. One passed `--recover-metadata` to `kestrel node`, and one combined it with `--restoring`.
Two searched the log for an address that was never found there, and one asked for the receipt of an event that wasn't late. One imported old rows into an upgraded cluster without a salt.
Three didn't accept the loss of every file, or asked too early.

A dashboard test had once waited 200 s in `give_up_all_files`. Forty repeats of those steps, with random delays and orders, all ended. It remains unexplained.

## Finds

| | Find | State |
|---|---|---|
| 1 | After `trust-disks` on a stripe, an old cursor got 200, and its count fell from 600 to 406. | Fixed, and checked again |
| 2 | `trust-disks --all` trusted a home, and then failed on a stripe that had ended with it. | Fixed, and checked again |
| 3 | Rows that were imported as a second source count again when the first source grows to hold them: 8 rows gave 12. | A stated limit |
| 4 | The DuckDB recipe in `docs/changes.md` fails on the columns of an added type. | Fixed |
| 5 | [A resize beside a lost archive makes open windows unreadable.](bugs/bug-387-resize-beside-a-lost-archive.md) | Fixed, and checked again |
| 6 | [A spread partition's raw log waits for the slow path.](bugs/bug-388-raw-log-waits-for-a-step.md) | Still open while the stripes hold late events |
| 7 | When a stripe has no quorum, reads say that the partition has no leader, and status advises checking the sound home. | Fixed: status names the stripe, and reads refer to status |

## Tests that were changed

| Change | Verdict |
|---|---|
| `kill` became `cut_power` in six files | As strict: `cut_power` does exactly what `kill` did. |
| Three tests and the history check kept a `kill` that stood for a power cut | They had become weaker without any edit. They now cut the power. |
| The tests of TLS relays and handshakes | As strict. Both tests of staleness fail when the relay's check is removed. The faults of the relay process went with that process. |
| Two tests of long bodies left `test_arrivals.py` | Their mechanism is gone. `test_crowd.py` requires 99% of live events beside a backlog. |
| The tests of tokens at a restore, and of lazily loading plugins | They follow the changed contract, and keep the assertions that it still makes. |
| The test of bug 346 | Narrower: the case that can't be decided is now a stated limit. The new tests check both directions. |
| The backup that straddles a switch | As strict: it still asserts that only one partition had switched. |
| An ingest token may post to `/v1/sources`; a name's last NUL is cleaned | As strict otherwise. The check for leaks still covers that endpoint. |
| The simulator's seeds for stripes went from six to two | Weaker. The five that were dropped still passed on 0abc96d1, so no failure was hidden. They are back. |
| The simulated wait for a stripe's rebuilt index went from 40 to 400 s | The test was wrong. The rebuild takes 121 s with or without that commit, which fits waiting for its windows to close. 400 s is the limit of the other tests of lost files, and the count is still asserted. |

The deleted tests of the loaders' guesses were not reviewed, nor were most of those in `tests/known_bugs`.

## Not checked

Kafka, the pages, IPv6 hosts, renewing certificates, three regions, full disks, the loss of unsynced writes, a longer retention for counts, and spread partitions near their capacity.
The check must be repeated after the release's last fixes.
