# An outside check of quick resizes, surges and kept counts

This follows [the check of machines that half work](outside-check-of-half-working-machines.md), and covers what that left out. It also covers the resize that opens new stripes before the old logs are archived,
views that move to a shelf, and unknown fields that are archived as gateways compressed them. Its author wrote none of that.

No run lost a saved event. One found odd figures in windows that are marked `incomplete`. The history check still fails in floods of connections and of reads.

## The promises

They are those of the last check, and these:

| Subject | Promise |
|---|---|
| Spreading by load | P1 to P6 hold if nodes fail just after the cluster has chosen more logs. Each event of the surge counts once, also if it is resent with another minute. |
| Resizing | Any leader can go on after any record. Orders may overtake each other, and eras may pile up unarchived. |
| Direct log writes | What was acknowledged survives a power cut, and a full or failing disk. |
| Retention of counts | Between the two floors, counts, views, roll-ups, the feed and invoices work and agree. Raw reads get 410. A restore keeps the setting. |
| Accepted losses | A window equals what was sent, or is marked `incomplete` and is no higher. Its version rises, and every follower of the feed gets it, by minute, hour or day. |
| Views | Rows and `other` add up to the campaigns. A minute overflows exactly when it has over 10,000 keys. |
| Archives | The raw log returns each unknown field as it was sent. Arrow and DuckDB read the same from each file. |

## Following the manual

With only the README and `docs/`: the tutorial, three machines under TLS with etcd, an upgrade from the real 0.4.0 with one step back, spreading, a backup, a restore, and the way back to 0.4.0.
The machines were network namespaces, and ran `kestrel machine` without systemd or a service user. A sender of 0.4.0 ran throughout. After the restore and the resend that the runbook asks for, its 85,500 events counted once.

| What stops a newcomer | Now |
|---|---|
| The secret and key were to be kept private, but nothing gave them to the service's user. `--check` ran as root, and would pass. Found by reading. | Mended |
| `kestrel` was not on the path, and each machine's certificate overwrote the last. Found by reading. | Mended |
| Status shows no node's release early in an upgrade, since 0.4.0 drops that field. | Stated |
| A gateway of 0.4.0 answers `--counts-retention` with an unknown field, and not 409. | Stated |
| Right after a machine is started, `cluster wait` can pass before it has joined. | The manual says to look at status first. |
| "That backup is the only way back" didn't say how. | Mended |

## What the check gained

- `--surge RATE` overloads a partition before each fault, until status shows that it is being spread.
- `trip-resizes` stops a node exactly before or after each record of a resize. `rush-resizes` resizes amid a storm.
- Checking a long record took over nine minutes, nearly all of it spent on rules that were judged again for each summed event. It now takes three.

**Wrong guesses.** 1.2 million offered events a second on six cores spread nothing, twice. The cause was not traced; those cores may have had no room. So most surges ran on a copy with a tenth of the thresholds.
And 400,000 small events a second never reached direct writes. The open files' flags showed that, and showed that padded events do.

## Runs of the history check

*Own* cores ran nothing else. The 14 *shared* ones had a load average of 35 to 100.

| Seed | Commit | Cores | Faults | Steps | Events | Result |
|---|---|---|---|---|---|---|
| 209 | 1d54c946 | | The last check's unfinished record | 31 | 861,015 | Every answer was right. **Failed** only as that check says. |
| 231 | ac25ca17 | 6 own | Surges at the real thresholds | 2 | | Stopped, since nothing spread |
| 232 | ac25ca17 | 6 own | Surges at a tenth; TLS; real power cuts and half-working machines | 11 | 38.6 million | Passed |
| 233 | f317aed5 | 5 own | Padded surges at a tenth; direct writes under power cuts and full disks | 10 | 11.9 million | Passed |
| 234 | d0bac913 | Shared | Each step of the former resize | 5 | 79,549 | **Failed** `recovery`: the check waited for `Released` where no stripe logs it. |
| 235 | 31eb26e6 | Shared | Each step of the new resize; TLS; real power cuts | 5 | 182,297 | **Failed** `recovery` and `completion`; 18 of 24 logs were checked. |
| 236 | d8177de2 | Shared | The same without TLS, with large fields | 8 | 185,814 | **Failed** `recovery`; all logs were checked. |
| 236 | b1412237 | Shared | The same, with every second order left to finish | 8 | 184,599 | **Failed** `completion`; 21 of 24 logs were checked. |
| 209 | 6b4ec98f | 5 own | `--tls --faults all --spread` | 29 | 861,150 | Passed, but see below |
| 209 | b1412237 | 5 own | The same | 33 | 860,963 | The same
| 237 | 69eadfe8 | 5 own | Surges at a tenth; TLS; the new resize | 12 | 35.1 million | Passed |
| 238 | b1412237 | 4 own | Only floods of connections and reads, with `--spread` | 4 | 191,700 | **Failed** |
| 238 | b1412237 | 4 own | The same with spreading by load, which spread nothing | 6 | | **Failed** |
| 239 | b1412237 | Shared | Upgrade with TLS and large fields; `--finishing kill`; then spread | 18 | 113,362 | Passed |
| 240 | 302d0300 | 8 own | Surges at the real thresholds. Two of three spread, after 14 and 7 s. | 3 | 48.2 million | Passed |
| 241 | b0f474c7 | 4 own | Surges at a tenth, with the revised trigger; TLS | 8 | 19.2 million | Passed |
| 242 | a3a96857 | 4 own | Each step of the new resize; TLS, large fields and real power cuts | 8 | 157,139 | Passed |
| 243 | 42bf950a | 4 own | Spread, with TLS and large fields; kills, pauses and harmed disks | 12 | 167,316 | Passed |

**Seed 209 no longer reaches the floods that failed it.** Its 900 s end before `flood-connections` and `flood-reads` come up. So its pass says nothing of those, and seed 238 names them:

| | Spread by hand; three floods | One log each; six floods |
|---|---|---|
| Takeovers | 1 | 1 |
| Failures of `quick refusals` | 9, with 429s after 6 s | 250 |
| Advertisers without a fresh answer for 30 s | 19 and 24 of 24 | None |
| The last failed request, after a flood's end | 43 s | Within the limit |

In the runs that failed `completion`, verifying one small invoice took up to 97 s. It runs at idle priority, and the load average was about 90. That is the likely cause, and was not proved.
In 235 and the first 236, orders overtook each other so quickly that for 30 s no resize got to the step at which a node was to be stopped.

## Runs against a model

| Seed | Commit | Story | Result |
|---|---|---|---|
| 801 | ac25ca17 | Kept counts, with cuts of raw records, staged replays, invoices, six followers of the feed, restores and accepted losses | **Failed:** find 460 |
| 801 | a3a96857 | The same after the fix, with other files lost | Passed |
| 802 | ac25ca17 | The same with cuts of counts, and no losses | Passed |
| 803 | f317aed5, small | With both | Counts and feeds were right. One total was 13.82 below the script's, which no longer saw that an expired, invoiced day was then given up. The invoice marked that day `incomplete`. |
| 804 | f317aed5, small | With both | Passed |
| 311 | 31eb26e6 | The last check's long story, with 34 resizes, 15 faults and frozen steps | Passed |
| 403, 404 | 31eb26e6 | Disks of a home, of stripes or of all go back 12 times amid resizes and frozen steps, with `trust-disks` | Passed |
| 511 | 31eb26e6 | 3.7 million events, 26 quick resizes, resends with other times, replays and faults | Counts, sums and the view were right. The audit timed out. |
| 512 | 6b4ec98f | The same with 14 million events in overload, and frozen steps | The same |
| 901 | 6b4ec98f | 1.3 million large events; views of 9,999 to 10,001 keys and unique ones; resizes, replays and faults | Counts and views were right. The script misread the raw log, so that is unchecked. |
| 902 | d8177de2 | The same on one log, with the script mended | Passed |

## Finds

| Find | State |
|---|---|
| 460: after a block and another part's archive were given up, the backfill took the larger of two counts for each measure alone. One impression then had a sum of 3.002512, from prices of 3 and 0.25. Views didn't add up to the campaigns. | Fixed in afd10ac7, and checked again with a small example. |
| An order for more logs waited 6 to 11 s behind a return to one log that was shortening its backlog. | Reported; its author has a fix, which was not checked here. |
| An audit of one advertiser's 14 million events in three minutes, with 6 million resends, didn't end within 140 s on idle cores. One look found it in the plain recount's search for originals. | Open. It is slow, and not wrong. |
| After a kill in a surge of over a million events a second, `cluster wait` passed only after 89, 102 and 121 s. In the last, copies of files were being remade. | Within the check's limit of 150 s, but not by much |

## Tests that were changed

| Change | Verdict |
|---|---|
| 87058dc1: the client that gets no descriptor now sends its request | As strict. The listener defers silent connections, so the old test depended on what came free meanwhile. The refusal must now also survive unread input. |
| The same commit made bug 425's test an expected failure | Weaker. The mark has since been removed. |
| `trip-resizes` no longer waits to log `Released`, and lets every second order finish | The author of the resize reviewed the latter, and found it as strict. The same change made `rush-resizes` weaker, and was taken back there. |

## A second tester, after the last fixes

| Run | Verdict |
|---|---|
| Seed 12001: spread, TLS, kills, resizes and full disks | Passed |
| Four runs in which the stripes' volumes filled | Fresh counts lacked only pending events, which counted within 10 s of making room. That matches the short counts of [the runs of twenty minutes](the-slowest-leader.md). |
| Seed 11301 | Passed, but its floods of connections drew no refusal |
| Seed 11205 | **Failed** `quick refusals`: 248 of one flood's 19,528 took up to 1,120 ms |
| Seed 11201 | It recovered from all 17 strains, and was stopped while its record was being checked. A later check of that record passed. |

## What is left

1. Let `--faults all` fail for lack of substance if some named fault never came, or put the floods first.
2. Floods of connections and reads, above all on spread partitions.
3. Many more faults at the real thresholds, which needs ten or more idle cores.
4. Surges with views, and with a bucket.
5. The stories' scripts are not in the repository. That of kept counts and accepted losses would make a good simulator test.
