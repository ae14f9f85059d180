# What files cost a node

## The problem

Under the standard load with replays, the threads that copy files took 840 ns for each event, and the loop's share of
copying and of a replay's bookkeeping about 400 more. The floor is near 70: 36 bytes, three times. CPU-clock samples
by thread showed it, and the folder showed why: 2.7 GB of blocks after 100 s, nearly all from replays that were cancelled.

## Each change by itself

Three clusters ran at once, each with a third of the load on three nodes and two partitions, for 90 s. One was the control. The machine (EPYC
family 26) had 1.5 to 3 runnable threads for each core, which inflates every figure by about half. Rows that a change cannot affect differ by up to 60 ns.

| Change | With; without, ns for each event | |
|---|---|---|
| Drafts: one copy of a previewed replay's first blocks | File threads 322; 503. Whole nodes 7,896; 8,253. | Kept. On the full load, blocks on disk fell from 2.7 to 0.6 GB. |
| A switch no longer makes today look quiet to compaction | Compaction 11; 190. File threads 245; 340. | Kept |
| Joining a replay's tasks up to 2 million records | Bookkeeping 274; 338, and 213; 245 | **Removed.** The replay showed progress in 91% of the time against 96, and in 67 against 84. |
| Received copies bypass the page cache | File threads 274; 274 | Kept, on the next table's evidence |
| Large copies are checked past the page cache | Not timed by itself | Kept: a scrub of the cache says nothing of the disk. |
| The buffer of direct transfers is a huge page | Alone, in ns a byte: writing 0.24; 0.33, and reading 0.06; 0.15 | Kept |
| The scrub reads evenly, not in bursts at ten times the rate | Not timed. It had read 90 bytes for each event of a short run, and a long run reads as much as before. | Kept |

Writing 24 MiB files in pieces of 1 MiB, on a quiet machine:

| | CPU, ns for each byte |
|---|---|
| Through the cache, synced and dropped after each piece | 0.51 |
| `O_DIRECT`, synced after each piece; synced once | 0.18; 0.12 |
| Touching fresh memory, in small pages; in huge ones | 0.49; 3.6 |

A node receives about 70 bytes for each event, so direct writes should save 25 ns, which the cluster's noise hides. **I had
expected hundreds.** The last row misled me: this virtual machine returns free huge pages to its host, so memory that is
really new costs 3.6 ns a byte, but a page cache that is dropped at once gets the same pages again.

## Drafts

| Option | Verdict |
|---|---|
| One copy until the switch, for every staged block | A failure could cost hours of a long replay, a preview would fetch from every node, and activation would wait for it all. |
| One copy, and the replicator adds the others after a delay | Status would report missing copies throughout a long replay. |
| One copy in the first 30 s of a replay that isn't activated | Chosen. It bounds both the work at risk and the copying at activation. |

A draft carries the positions that it covers, in `first` and `last`. So a lost one is counted again exactly, and takes its
place by an ordinary `Rewrite`. No record was added. The replicator copies drafts once the replay has an end, which is
`lateness` before it can switch, and the switch waits for two machines.

## Compaction after a switch

Compaction asks where the log stood an hour ago, by the version of that minute's span. A switch gives all its minutes a
new span, so every day looked quiet: today's archives were spliced early, and all history rewritten. The listing showed a
file of 107 MB, made seconds after the switch. Now only a closing's span counts, and the tidying comes an hour later.

## A node that stalls

A leader went on asking a frozen replica to store each step's files, up to 64 requests, all urgent and so unpaced. On its
return that node pulled them all at once. Now a late node with a request outstanding gets no more, unless no other can make the
second copy, and repair sends the rest at its own pace. A test shows that; its effect on freshness was not measured.

## What may delete

| Place | Deletes or overwrites | Proof that it needs |
|---|---|---|
| Collector: retired | A file that the timeline has dropped | Seven confirmed answers of a leader, with the file untouched. What replaced it was on two machines before its record. |
| Collector: surplus | A copy that others should hold | Two holders have just verified theirs, or the bucket has the object. |
| Collector: unknown | A file that was never published | Sixty such answers. After an accepted loss it is first linked into `salvage/`. |
| Collector: `.damaged` | A copy that failed its checksum | Not while the file is missing here, lost or absent. |
| `set_aside` | Renames a copy | Bytes that were read failed a checksum. A failed read only has a copy fetched. |
| `Copies.write` | Replaces a copy | The new one is verified and synced. |
| `accept-loss` | Drops a file from the timeline | Every holder lacks it, has it damaged or is silent. One that answers with a disk error blocks it. |
| A failed job, spread or read-back | Its own new files | No record names them, and their sources remain. |
| `discard_run` | A run of ids | A checksum failed, or a page can't be read during a look-up. The archive holds all of it. One that can't be opened stays. |

A node whose own disk refuses a download used to report the file as unfetchable, which a leader then recorded as missing.
