# An outside check with real power cuts and machines that half work

[The last outside check](outside-check-of-upgrades-and-growth.md) could not lose unsynced writes or fill a disk. This one does both. It also covers what came
later in 0.5.0: direct log writes, the new resize, spreading by load, joined archives, the retention of counts, and the relay's shared channel.
Its author wrote none of that. Nodes were processes on 14 cores that other work shared, at a load average of 15 to 75. So it judges answers, and says little about speed.

No run lost a saved event or gave a wrong answer. One stall was found, and is fixed. The check still fails in floods of connections and of reads, with and without spreading.

## The promises

| Subject | Promise |
|---|---|
| Always | P1 to P6 of `docs/guarantees.md`, also when disks hang, fail, fill up or lose what was not synced, and when links are cut one way |
| One harmed machine | Saving goes on. Status advises no loss, and the cluster recovers by itself. |
| Upgrading | Finishing survives a crash or a power cut at each step. Partitions can be spread at once afterwards. |
| Spreading | A resend counts once across any resize. No answer, cursor, receipt or invoice changes its meaning. |
| An accepted loss | A cursor that still works shows no less than before. Events that are sent again count once. |
| Replays and undos | Each minute has the rules and sums that the orders give it, in counts, views, the feed and the sum of all invoices. |
| Backups | One holds all that was acknowledged before it began. After a restore, sending everything again gives the original's counts. |
| Retention of counts | A cut of raw records changes no count, view or amount, also beside a replay, and after a restore. |
| The raw log | It returns large unknown fields as they were sent. |
| Kafka | An offset is committed only once all events before it are durable or rejected. |

## What was wrong with the check itself

**Its power cuts dropped nothing.** They killed processes and deleted their notes in `/dev/shm`, and the page cache kept every write. With `--machines`, each node and each member of
etcd has an ext4 image. A power cut shuts that down without flushing it, as xfstests does. `tests/history_check/test_disks.py` shows that unsynced writes are then gone.

| Option | Why not, or why |
|---|---|
| Copy the image, and mount the copy | The copy is not of one moment. |
| Freeze the node's own file system for a hung disk | That blocks `write` too, and first syncs everything. A hung device blocks only syncs. |
| **Keep the image in a second file system, and freeze that** | Chosen. It also lets unsynced writes pile up for 0.3 s before a cut. |
| Drop packets as they leave | The sender's kernel would know. They are dropped on arrival, and connections are told apart by the group of the process that began them. |

The device loses whole unsynced pages, and doesn't tear or reorder them. `tear` and `flip-bits` stand for that.

**It didn't follow the clock.** It kept time by the monotonic clock and its first offset. This machine's clock was stepped by 49 s in one run, and slewed by 0.9 s in another.
The nodes followed, and the check reported 48,000 violations, beginning on nodes of 0.4.0. The first guess was a stale breakdown after a power cut. Both runs showed the same drift at the same time of day, which settled it.

**It had stopped counting plainly.** Once it checked sums and views, every epoch declared them. `--plain` brings the other paths back.

## Runs of the history check

They had 800 to 1,500 events/s. *Steps* are faults and the steps of an upgrade. *Small* means a copy of that commit with thresholds so low that light traffic reaches direct log writes; for
the stories also joined archives, reads in parts, runs of ids, and replays counted by share.

| Seed | Commit | Cluster and faults | Steps | Events | Result |
|---|---|---|---|---|---|
| 201 | 7aa73272 | Upgrade; `--finishing kill` | 6 | 143,000 | Passed |
| 202 | 7aa73272 | Upgrade; `--finishing power-cut`, which dropped no writes yet | 6 | 143,000 | Passed |
| 203 | 7aa73272 | All faults of `machines` | 18 | | **Void:** the clock was stepped. Saving never stopped for one harmed machine, but for 38 s around the largest step. |
| 204 | 7aa73272 | Upgrade with real power cuts while mixed and at each step of finishing; then spread | 15 | 223,019 | **Failed** through the check's clock |
| 204 | 59dc70c4 | The same, with that mended | 17 | 224,782 | Passed |
| 205 | 70db3c06 | Spread on 4 nodes; all faults of `machines` | 19 | 516,184 | Passed |
| 206 | 59dc70c4 | Upgrade with TLS and cut links; `--finishing kill-all`; then spread | 21 | 229,408 | Passed |
| 207 | 40e820b7, small | Large fields; real power cuts, and full, failing and harmed disks | 21 | 518,560 | Passed |
| 208 | 49a5efef | Spread, with large fields and the default faults | 20 | 861,451 | **Failed** `recovery` twice |
| 209 | 49a5efef | Spread by load, with TLS and strains | 21 | 861,950 | **Failed** the time limits of three floods |
| 210 | 868c87db | As 208, with only the faults that failed there, and `flip-bits` | 13 | 401,840 | Passed |
| 211 | 6354570e | Spread by load, with TLS, `--plain` and the default faults | 20 | 318,507 | **Failed** `recovery`: bug 450 |
| 211 | 51d577ab | The same, after the fix | 21 | 318,591 | Passed |
| 212 | d7371dbe | Spread, with TLS; a failing bucket, history nodes and serving processes | 21 | 364,497 | Passed |
| 213 | 51626deb | Spread by load; 16 disasters | 16 | 270,237 | Passed |
| 221 | a7425269 | Upgrade with TLS and large fields; real power cuts at each step of finishing; then spread | 15 | 105,300 | Passed |
| 222 | a7425269 | Upgrade; `--finishing kill` | 6 | 50,830 | Passed |
| 209 | 1d54c946 | As before | 31 |  | **Failed** in two floods, also `advice`: find 451 |
| 209 | 1d54c946 | The same without spreading, at the same time | 42 | 858,917 | **Failed** in the same two floods |

- Seed 208 ran at a load average of 55 to 75. Reads of the raw log took 5 to 10 s, against the client's limit of 10 s, which explains one failure. In the other, a restarted node needed two minutes to be ready.
  That is not explained for sure. Commit 4c222acc later fixed one cause of just that.
- Seed 209 confines each node to one core, which other work was using too. Refusals took 9 s, two floods caused takeovers, and one was followed by 44 s of failures. That resembles bugs 111 and 113.
  It was later repeated beside a run without spreading: see below.
- The first starts of 203 and 204 ended at once through mistakes in the new code of the check.

### Floods, with and without spreading

Seed 209 ran twice at once, at a load average of 20 to 40. Every answer of the control was right. The other run's answers had not been checked to the end when this was written. Spreading was worse, in this one pair. Its threshold of 110 events/s
spreads every partition whether or not cores are free, which the default doesn't do.

| | Spread | One log each |
|---|---|---|
| Takeovers in `flood-connections` | 16 | 5 |
| Saving stopped for over 15 s in it | For 18 s | No |
| Advertisers without a fresh answer for 30 s | 23 of 24 | 1 |
| The last failed request, after its end | 42 s | 44 s |
| Late refusals in all floods | 95 | 22 |

## Runs against a model

One script sends typed events over five days, with 15% resends. Meanwhile it resizes every few seconds, replays rules and sums, undoes those, invoices, follows the feed and takes backups. Nodes are killed, paused and emptied, also
beside a dead one. Counts, views, the feed and the sum of all invoices must equal its model. So must clusters that are restored from two of the backups, and are sent everything again.

| Seed | Commit | Also | Faults | Events | Result |
|---|---|---|---|---|---|
| 301 | 7aa73272 | | 3 | 30,724 | Passed |
| 302 | 7aa73272 | A bucket | 22 | 209,314 | Right. The script counted it as a failure that a backup can't begin while all nodes are down. |
| 303 | 40e820b7 | Changes of lateness; a cut of raw records at the end | 13 | 130,125 | Passed |
| 304 | 40e820b7 | A bucket; three cuts of raw records amid all that | 17 | 145,277 | Passed |
| 305 | 868c87db, small | Changes of lateness | 27 | 226,523 | Passed |
| 306 | d7371dbe, small | Three cuts | 14 | 163,625 | **Void:** the script raced two changes of the settings and ignored one's answer, so counts expired with their records. |
| 306 | 51d577ab, small | The same, with the script mended | 16 | 187,779 | Passed |
| 307 | 51626deb, small | A bucket, and changes of lateness. Fifty joins of archives were planned. | 20 | 245,989 | Passed |
| 308 | a7425269 | Changes of lateness | 12 | 110,985 | Passed |

| Seed | Commit | Story | Result |
|---|---|---|---|
| 401 | 40e820b7 | A home's three machines go back seven times amid resizes, with `trust-disks` | Passed. Of 65 old cursors, 46 got errors, and none showed less. |
| 501 | 98e42ebf | 6.6 million events with runs on disk; 15 resizes, 15 faults, and resends with other times | Passed |
| 502 | 868c87db | The same with replays, sums and a view | Counts were right. The script gave its last audit only 20 s, so that is unchecked. |
| 503 | 6354570e | The same, with time for the audit | Passed |
| 601 | 98e42ebf | Two consumers are killed, frozen and rebalanced while partitions have no quorum | Passed |
| 402 | a7425269 | As 401, three times | Passed |
| 701 | 1d54c946 | 25.8 million events in 60 s, to make a partition spread by its CPU time | Counts were right, but it did not spread. |
| 702 | 1d54c946 | The same with eight views: 30.7 million events, and no faults | Counts were right. It chose four logs after 50 s, and had them 42 s later, when the load had ended. That resembles bug 401. |

With `-p tests.spread`, the tests of billing, the feed, sums and breakdowns were stopped by a time limit after 480 of 505, with two failures. A second run of 49 of them had two too. One is
[known to assume one log](stripes.md). The other did not expect `counts_retention` among the settings, which has nothing to do with spreading.

## Finds

| Find | State |
|---|---|
| 450: on a spread partition, a read of the raw log waited 60 s for a hung step, and only then met the hung `log` worker, for 60 s more. | Fixed in c5359a59, and checked again |
| A node that was stopping could fail to write its last answers, since their poller was closed. | Fixed in 868c87db |
| 451: in a flood of connections, with no node restarted and no disk harmed, one status said that too few replicas could vouch for a stripe. It advised putting a disk back, or else `trust-disks`. The stripe recovered by itself. | [Fixed](bugs/bug-451-status-doubts-a-sound-stripe.md) |

## Tests that were changed

| Change | Verdict |
|---|---|
| `test_home_goes_back.py` turned off two checks of the oracle | Weaker: that also turned off P2 and P4, and one of its three cases didn't need it. Since the fix of bug 391, all checks are on. |
| The steps of finishing went from six to five | As strict for what is on the disks: nothing is stored between the two that were joined. `kill` may now miss the node that stored the level, but the other modes end every node. |
| The loaders' tests that were deleted since 0.4.0 | Their mechanisms are gone. `test_source_histories.py` and `test_sources.py` hold the promise that no row counts twice. A consumer still asks only for `/v1/events`, in `test_cleaning.py`. |
| The oracle's account of accepted losses | Stricter. It waives only that a surviving stripe closes where its home does, and forgets earlier answers at each loss. |
| The history check's sums and views | Stricter, apart from the loss that `--plain` mends. |
| The tests of bugs 272 and 388 moved to their subjects | As strict. The second allows 20 s for 8, but the hung worker still hangs then. |
| A consumer's requests pile up behind 503s, not refusals | As strict for that subject. Refused events have tests of their own. |
| Refused bodies under TLS | They follow the new behaviour, and still check that no request behind one is carried out. |
| The test of bug 112 got a second address | Weaker, so the old one is back beside it. |
| The test of bug 120 passed once a caveat was reworded | Weaker. The bug is open again. |
| The planted overlap of a cutover moved to `series_of` | As strict, by reading: it is the same extra minute, on the call that steps now make. |
| The test of bug 188 was deleted | Nothing replaces it. The bug is now a stated limit. |

## Not checked

Floods on quiet cores, faults while a partition spreads by its CPU time, archives of their real joined size, three regions, the pages, real Kafka brokers, and clocks that are wrong together with any of the new faults.
The scripts of the stories were not kept.
