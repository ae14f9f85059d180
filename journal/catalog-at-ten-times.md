# The catalog at ten times the load

## The problem

Four million events a second for 100 days, with half in one advertiser, put 2.3 million a second into one home. In archives of 1 GiB, with
their indexes, that is 1.38 million files. [The largest list so far](full-size-catalog.md) had 48,000.

Every replica keeps the list in memory and in its checkpoint. The checkpoint is part of the log's head, so each takeover writes it to three
disks, and a new follower gets it in one message of at most 256 MiB.

| The largest home's files | Checkpoint | Reading it | Writing it for the first time; again |
|---|---|---|---|
| 1.38 million, as before | 259 MB | 4.4 to 5.1 s | 1.2 to 1.5 s; 0.19 s |
| 1.38 million, in compressed lists by day | 98 MB | 3.8 to 4.8 s | 0.09 to 0.14 s; 0.07 to 0.10 s |
| 174,000 joined ones | 33 MB | 0.4 to 0.6 s | 0.12 to 0.19 s; 3 to 22 ms |
| **Both** | **13 MB** | 0.5 to 0.6 s, in 40 turns | 2 to 12 ms; 2 to 9 ms |

These are three tries each, in CPU time, on a machine with two to four times as much work as cores. Names and checksums were random.
The design had estimated 130 MB. The real list would have come within 4% of a size that no follower can be sent.

## The options

| Option | Verdict |
|---|---|
| Join archives to 8 GiB in a second merge | Chosen, for partitions that list over 65,536 files. Others pay nothing. |
| Merge a step's files straight to 8 GiB | It saves a copy of each record. But a stripe would have 300 small files in its open windows instead of 40, and the home sends their list with every step. Reasoned, not built. |
| Join by a partition's rate | A day's rate is known only late, when the bucket has taken its first files. The list's length is what matters, and it allows for a short retention. |
| Merge across shares, or across layouts | A resize leaves one small file for each share, beside 1,700 a day. Merging shares would move bytes between stripes for no fewer files. |
| Move closed days' lists into files | Not needed. Every search of the timeline would have to wait for a file, and a lost list would be a new kind of loss. |
| Compress the checkpoint's lists | Chosen too. By itself it leaves seconds of reading, and a gigabyte in each replica's memory. |

One join of 8.5 GB took 32 s of CPU on that busy machine, which is 116 ns a record, and 160 MB of memory. Its footer takes 104 ms to decode, against
12 ms for 1 GiB. The caches of footers were bounded by files, and would have grown to gigabytes, so they now count row groups.

## Reading a joined archive

A job that needed a file from another node fetched all of it. One late duplicate would have moved 8 GiB, and a minute's audit 64. So a worker now asks its
node for byte ranges, and the node asks a holder. All the rest is the code that reads a bucket. Every page has a checksum. Any failure leads to a
whole download, so the handling of damaged and lost files did not change.

My first version let a step go on without waiting, as it does for a bucket. But such a step must hold all that it reads in a cache of 256 MiB, and
the tails of 400 joined indexes fill that. A shuffled import would then have had sound files declared absent. A step now waits for other nodes, as it always has for a
download.

## What the home's leader did with its stripes' bytes

| Work | Before | Now |
|---|---|---|
| Copying, compacting and probing for late events | Stripes and holders did it already. | The same. Stripes no longer wait for each other's jobs. |
| Uploading | The first holder did all of a stripe's, and the leader did if it was a holder. A batch of 4 GiB would have held one joined file. | The least busy holder, and the leader last. Eight files at once. |
| Moving to history nodes | One batch at a time, which was one file. A whole day, of 7 TB, went to three nodes. | Eight batches to different nodes. Each hour of each share has its own three. |
| Spot checks, audits, breakdowns and evidence | The leader fetched every stripe's archives around the minute: 4 GB for each minute of them. | It reads the row groups and columns that it needs. |
| Indexes | All stayed with the replicas: 45 TB. | Joined ones move with their archives. |

This table comes from reading the code. Tests show each new behaviour; no throughput was measured. At first I kept an hour's shares
together, for a replay's task. Once tasks counted each share at its holders, that would have confined a replay to three nodes at a time.
Over 24 machines, the fullest gets 1.34 times the mean, and the emptiest 0.75.

## A loss that larger files made likely

A stripe merged its archives, copied the result and only then told its home. Meanwhile the home called the new files unknown, and a collector deletes
those after 60 answers, which is ten minutes. The call's limit of ten minutes had all but hidden that. I raised the limit for joined files, which take 35 minutes at
the slowest pace of copying. Then every copy could be deleted before the record that replaced the sources. I found it by asking what protects a file during
so long a copy, and `tests/simulator/fleet/test_slow_merges.py` showed it. The home now learns the names first, and orders the copying in a second call.

## What else grew with the list

| Found by | What happened | Change |
|---|---|---|
| Reading | The replicator examined every file each minute. | 8,192 in rotation. A change of nodes or homes still examines all, a day at a time. |
| A run | After a takeover, every node failed `/healthz` for up to 40 s, so a load balancer would have dropped them all. | A holder that lacked nothing stays healthy while its new list arrives. That was not enough: each also enrolled again, because a takeover changes its voter's floor. Now only a new incarnation does. |
| A run | A list went to its holder at 2,000 files a second, so status was degraded for 85 s. | Up to ten times as fast |
| Reading, after `kestrel cluster wait` had taken over 120 s | A census may take 10 s, and each repeat began another look at all files. A longer look would never have been answered. | A repeated question joins the look that is under way. The command then took 175 s, so its slowness had been the reading of every copy. |
| A long run on many machines | A standby's paced rebuild outlasted the wait before retired files are deleted, and had to begin again. | The collector keeps them for such a fold, for up to 15 minutes. |
| A run | A replay planned all its tasks first. It has one for each minute. | It runs the first 1,024 before it plans more. |
| Reading | Those 144,000 tasks each stage a block, which would nearly double the list. | The first round's blocks are merged. |
| Reading | One event that was 90 days late had the whole list walked for each stripe, in each step. | Only its day and share are. |
| Reading | A lost archive had the list copied every second, until it was given up. | Only the files near it are. |

## Runs

```sh
python -m benchmarks.catalog --rate 4e6 --whale 0.5 --archive-rows 230e6 --scale 0.03 --seconds 10
```

That puts 299,000 files, 174,500 of them in one home, on each of three nodes. So each holds eight times its part in a cluster of 24 machines.
The files are tiny, and the reads and the invoice below show only what the list costs them.

| With two to four times as much work as cores, while the last fixes were made | First run | Second | Third |
|---|---|---|---|
| The longest wait for a save after the home's leader is killed | 0.76 s | 0.49 s | 0.63 s |
| All nodes restart: until they save events; until they have found all their files | Not timed; 37 s | 3.8; 33 s | 4.3; 39 s |
| The killed node restarts, until it is healthy | 39 s | **Never** | 38 s |
| A month's read; an invoice | 0.10; 0.20 s | 0.05; 0.09 s | 0.04; 0.09 s |
| Until a replay of all 100 days shows progress | Not timed | 0.9 s | 1.6 s |
| The longest turn of any loop, from the load's start until after the takeover | 53 ms | 54 ms | 55 ms |

No cluster was run with 1.38 million files, and none with a bucket. A follower that gets the checkpoint has turns of up to 113 ms. A node that starts has turns of up to 0.9 s.

The second run's node never became healthy. A request to enrol had outlasted its replicator's leadership, and went on sending the old list. That and the new
leader's kept replacing each other, since neither was ever whole. With short lists one of them soon wins. A replicator that has ended now sends nothing.

## Giving up every file

A dashboard test once waited 200 s for a minute to become readable, while it accepted the loss of each file again and again. I read `lost_files.py` and its effects for
an order of records that gets stuck, and found none. `tests/simulator/fleet/test_accepted_loss.py` tells that story on whole nodes, with random orders and delays:
600 seeds passed. On real nodes, with two to five times as much work as cores, 34 repeats became readable within 6 s. It remains unexplained. The last step is a
backfill in the `compact` lane, at low priority, so a starved machine could delay it, but I never saw that.

## The simulator

With joins after eight records, sums in pieces of one row, replays planned a task at a time and checkpoints read a day at a time, 158 seeds passed on spread
partitions, half of them with rules that keep changing. Its workers fetch whole files. `tests/storage/test_joined_archives.py` reads ranges on real nodes, while holders die or have damaged copies.

## Left to do

- **Nothing here ran with real bytes at this size,** or on many machines. Whether compaction, joining and moving keep up with 72 MB/s within the
  background budget is not known. Under lasting overload they don't, as before.
- `kestrel cluster wait` reads every copy on the disks. With 90 TB on a machine that takes days, so such a cluster needs a bucket.
- The scrubs don't grow with the data. A node reads 3 MiB/s and a leader 2 MiB/s of its bucket, so a pass would take a year, or ten.
- With a bucket, a step can judge late events in about 400 joined files at once. Beyond that they are held, and counted by a backfill.
- A node that starts reads its checkpoints in one turn. If its list is late, its collector and the leader then spend 0.2 s each on one question.
- An invoice that needs raw records sends the whole list of archives to its worker, and `GET /v1/files` joins its answer in one turn.
- Trying new custom rules on the open windows reads all stripes' archives on the home's leader.
