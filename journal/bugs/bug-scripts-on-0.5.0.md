# The outside bug scripts on 0.5.0

Models that wrote none of Kestrel left a script for each bug that they found in earlier releases. Each starts its own cluster and checks one
promise. They also left four *rigs*: loads with faults, and checkers that share no code with Kestrel. All are kept outside this repository, and had
never been run in full on 0.5.0. A model that wrote none of this release ran them.

They showed no regression, no lost event and no wrong count. The three scripts for bugs 378 to 380 are not covered here.

## The scripts

The first pass ran five scripts at a time on 14 shared cores, while the machine's load average was 70 to 140. Twelve scripts that judge timing had four cores to themselves.
So did the two on availability, which ran later, on `5839ba70`. On that commit 109 of the others also ran again, and all held.

The last pass ran on `6ecb55b9`: up to eight at a time on eight cores, and then those that judge timing, one at a time on four.
One fix to `trust-disks` came later. The 15 scripts nearest to it, on lost or outdated disks and recovery, ran again on `becb93fe`, and all held.

| Subject | Scripts | Hold in the first pass, on `4b221556` | Hold in the last |
|---|---|---|---|
| The log, takeovers and ingest | 14 | 14 | 14 |
| Exact counts | 11 | 11 | 11 |
| Billing | 18 | 18 | 18 |
| Operating | 14 | 14 | 14 |
| Ageing | 10 | 10 | 10 |
| Clients | 17 | 17 | 17 |
| Serving | 14 | 13 | 14 |
| Inputs, protocols and cases from the field | 16 | 16 | 16 |
| Overload | 1 | 1 | 1 |
| Availability | 2 | 1 | 1 |
| All | 117 | 115 | 116 |

The copies that ran differ in two flags, both of which the changelog names: `--keep-tokens` for restores, and `--source` with `--make-ids`.

### Those that didn't hold

`etcd_down_and_one_node_restarts` is bug 376, a stated limit: takeovers need etcd. The crashed node's two partitions were down for all 30 s without etcd. Senders caught up
1.7 s after its return, and all 937,604 events counted. The last pass gave 30 s and 1.8 s.

`cursor_polls_without_quorum` kills two of three nodes, and wants the survivor to answer polls with a cursor within 2 s. In the first pass five of 120 got 503, and the slowest
took 5.7 s. It judges timing, so it was a mistake to run it on the shared cores. To tell a regression from a lack of CPU, it then ran on both releases:

| Slowest poll, in seconds | 0.4.0 | 0.5.0 |
|---|---|---|
| Both at once on the shared cores, at a load of 103 to 128 | 2.4, 2.3, 2.9, 1.6, 1.7, 1.3 | 1.7, 1.9, 2.3, 1.8, 1.3, 1.2 |
| In turn, on four cores of their own | 0.7, 0.9, 0.6 | 0.9, 1.1, 0.8 |

So 0.4.0 misses the limit too when it is starved. None of these 18 runs had a 503. A read waits 3 s for a replica, which explains one in a run with waits of 5.7 s.

### Scripts that held without proving much

Exit codes were not enough. Reading each script's output showed four whose trigger no longer reaches the code in question. Stricter copies of them all hold, in both passes.

| Script | Why it held | What the copy requires |
|---|---|---|
| `made_ids_collide` | The second file is now refused, since it overlaps the first, and any refusal passes. | Status 0 and all 6,000 events: one copy with `--id-salt`, and one with both files in a command |
| `rotated_log_renamed` | All rows are rejected without `--verbatim`. | With that flag, as the manual says: status 0, and 1,000 events under one name |
| `import_skips_silently` | The half-written log gives status 1, so the grown one is never imported. | The grown log is taken, and each row counts once. |
| `bad_certificate_taken` | It waits for a new relay process, and those are gone. | Its other trigger: a wrong authority, and a new serving process |

### On spread partitions

Stripes are new, so an old kind of bug could have returned there. The scripts of the first five subjects ran again, on `efc3c1ca` and `5839ba70`, with every partition
spread over two logs. Those on exact counts and ageing sent impressions instead of clicks, since stripes take no clicks.

All 58 that ran spread hold. Two of them expected a backup to have one archive, and were changed to pick the largest. Of the other nine, three judge timing, and six were
not spread, since they post no events through the HTTP library that ordered the spreading.

## The rigs

*Spread* means that a random partition was also resized every 3 to 15 s. These runs used commits from `4b221556` to `5839ba70`.

| Rig | Runs | Result |
|---|---|---|
| The log: cut links, crashes, power cuts, hung and full disks | 1 plain, 4 spread | Pass, after one false alarm |
| Exact counts: random epochs, undos, cuts and faults | 1 seed plain, 5 spread, one of those with a bucket | Pass, after four false alarms |
| 2 to 4 million events, replayed under faults | 1 plain, 2 spread | Pass |
| Invoices, rates and the feed, with restores and damaged files | 3 spread | No wrong amount, and one false alarm |
| Polls and streams under TLS and faults | 1 seed, spread | Passes on four cores of its own |
| Large lists, breakdowns, a silent bucket, live spend, odd names, limits, connections, odd requests, no quorum, tokens, renewal | 1 each | Pass |
| A warehouse that follows the feed | With this manual's SQL, and with that of 0.4.0 | Pass |

Two runs failed on the shared cores, and passed with the same seed on cores of their own. Neither had a wrong count.

- The readers' rig reported stale answers, silent or broken streams and one 503 outside its faults.
- The exact rig was stopped after 14 minutes, with a replay unfinished. Replays run at idle priority, so they got almost no CPU between faults. On three free cores it took 188 s.

### False alarms

Each was traced to the rig, which was corrected. The failing seeds of the exact rig then ran again, and the log's record was checked again.

| Alarm | Cause | The corrected rig |
|---|---|---|
| A window was closed, though `as_of` was 35 ms short of its closing time. | On a spread partition, `as_of` is the start of the last whole round. The first such answer arrived 0.5 s after that time. | Takes the earlier of the arrival and `as_of` plus `age_ms` |
| `/v1/log` had another order than the request. | Stripes may reorder events with different ids. | Compares the order of clicks, and of each id's copies |
| A preview differed. | It includes open windows, as in 0.4.0. | Includes them |
| A window had a later epoch than expected. | One that closes during an activation is replayed afterwards. | Allows that for windows that were open at the order, and recounts them under the new rules |
| `10.0.0.1` with a NUL after it was blocked. | The definition trims control characters, as in 0.4.0. The manual named only spaces, and now names both. | Trims them |
| An invoice got 422. | The rig asked for an empty period, on a day of 25 hours. | Allows for such days |

The first correction for epochs was itself wrong, and looked like a bug in undo. Three epochs had waited together, and the rig moved only the last one's start.
Undoing that one rightly gave the window the second one's rules.

## Files as people save them

Four samples, in CSV, TSV, NDJSON and JSON, were rewritten in 244 ways, such as with other encodings, titles and spellings of numbers. `import --dry-run` misread none, and
never crashed. Each rejection named its line and cause.

## What is left

- The rigs did not run on the last pass's commit. A second model checked their corrections: all match the manual, and three accept more than before.
- The outside copies still lack these flags and corrections.
- No rig sends added types, or checks sums, views or counts that outlive their raw events.
