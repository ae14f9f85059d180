# The journal

Each entry has one decision: the problem, the options with their numbers, and what failed. Entries describe their own day, and
[the manual](../README.md#documentation) describes today. [`bugs/`](bugs) has a file for each numbered bug.

## The log and its disks

- [The log: seats and incarnations instead of a chain of segments](the-log.md)
- [What a sync of the log costs](log-writer.md)
- [The log's files, and keeping copies](storage.md)
- [A busy log bypasses the page cache](direct-log.md)
- [The second sync](second-sync.md)
- [A second crash: the machine's memory vouches for its disk](second-crash.md)
- [Not being able to read is not damage](failed-reads.md)
- [A witness for the log, and proof of a clean stop](witness.md)
- [Senders as witnesses: bugs 12, 566 and 1001](marks.md)
- [Named histories: one judge for marks, receipts and gateways](named-histories.md)
- [A home that went back unnoticed](a-home-that-went-back-unnoticed.md)
- [Clocks that jump](clocks.md)
- [Restarting all nodes](restarts.md)
- [A lost or outdated metadata store](lost-metadata.md)
- [Three regions](regions.md)
- [Messages between nodes](network.md)
- [Packed batches](packed-batches.md)
- [Large unknown fields are compressed once](compressing-once.md)
- [Who waits with a late record](waiting-records.md)
- [A node's cost follows its wake-ups](waking-up.md)
- [What a node's timers cost](timers.md)
- [Errors of shortage](errors-of-shortage.md)

## Counting and ids

- [Decoding, remembering ids and tallying](counting.md)
- [The first counting fix](addresses-as-logged.md)
- [Ids on disk](ids-on-disk.md)
- [Spilling ids](spilling-ids.md)
- [Which loops stay in C](kernels.md)
- [Folds on cold caches](cold-folds.md)
- [Lighter loops: standbys' folds, and messages between nodes](lighter-loops.md)
- [One form of counts for added types, sums and views](form-of-counts.md)
- [Sums: nine places, and fields that events lack (bugs 1016, 1017 and 1023)](nine-places.md)
- [A custom rule that hangs, crashes or runs out of memory](hostile-rules.md)
- [Opening plugins](opening-plugins.md)
- [Lists of a million values](long-lists.md)
- [Verdicts, evidence and previews](verdicts.md)
- [Checking the kernels, and the files](plain-recount.md)
- [Events for closed windows](closed-windows.md)
- [A trickle of late events over 90 days](trickle-of-late-events.md)

## Epochs and replay

- [How stale results are retracted](retraction.md)
- [Layers](layers.md)
- [Versions are log positions](versions.md)
- [Rules in force on open windows](open-windows.md)
- [Orders that can't lift rules by accident, or stop a leader](orders.md)
- [Editing each minute's own rules](editing-history.md)
- [A staged replay's copies, and orders that can't cover their range (bugs 1004 to 1006)](staged-copies.md)
- [Pacing a replay](pacing.md)
- [Background work and the one signal of overload](pacing-by-one-signal.md)
- [Replay and recount speed](replay-speed.md)
- [A replay on many machines](replay-on-many-machines.md)
- [Changing retention and lateness](changing-settings.md)
- [Counts that outlast their raw events](retention-of-counts.md)

## Archives, files and buckets

- [The slow path is the archiver](slow-path-is-the-archiver.md)
- [Steps that overlap](steps-that-overlap.md)
- [Steps that stay on their node](steps-that-stay.md)
- [Even disks](even-disks.md)
- [Imports in linear time](linear-imports.md)
- [The archive's layout](archive-layout.md)
- [A second pass over a step's cost, and who writes Parquet](writing-parquet.md)
- [Result blocks](blocks.md)
- [History in a bucket](bucket.md)
- [What counts as evidence from a bucket, and from etcd](bucket-evidence.md)
- [Keeping the bucket's journal whole](keeping-the-journal-whole.md)
- [Deleting objects only at retention](keeping-merged-objects.md)
- [Going on without a file](lost-files.md)
- [Giving a file up deletes nothing (bug 199)](giving-up-deletes-nothing.md)
- [What is left in the ledger's row for files](waking-for-files.md)
- [The catalog at ten times the load](catalog-at-ten-times.md)
- [The full-size catalog](full-size-catalog.md)
- [Telling an operator that it is safe](safe-to-go-on.md)

## Backups, upgrades and tokens

- [Backup and restore](backup.md)
- [A restore takes the later orders, and waits for confirmation (bugs 950, 951 and 1007)](restoring-later-orders.md)
- [Tokens after a restore](tokens-after-a-restore.md)
- [Tokens for readers and agencies](readers-and-agencies.md)
- [Levels: running beside the previous release](levels.md)
- [Level 6](level-6.md)
- [Writing only two levels](writing-two-levels.md)
- [Answers that were 4.3 s old, and not marked stale](old-unmarked-answers.md)
- [Rotating the secret, and renewing certificates](rotating-the-secret.md)
- [Restoring many revocations](many-revocations.md)
- [What containers and DNS bring: bugs 372 to 374 and 377, and `/livez`](containers-and-names.md)
- [The lowest versions of dependencies](dependency-floors.md)

## Billing

- [Keeping invoices within budgets](keeping-invoices-within-budgets.md)
- [Invoices](invoices.md)
- [The ledger, before and after](ledger.md)
- [Dated rates](dated-rates.md)
- [Rates and invoices at their limits](large-rates.md)
- [Counts that expire before their invoice](uninvoiced-counts.md)
- [Spend](spend.md)
- [Budgets and credits](budgets.md)

## Senders and imports

- [One reader for each value](one-reader-for-each-value.md)
- [Loading with less CPU](loading-with-less-cpu.md)
- [The client and the importer](client-and-import.md)
- [What `consume` lost in silence, and how clients pile up](consuming-kafka.md)
- [Avro and Protobuf become JSON](avro-and-protobuf.md)
- [Tracking links: a collector at the edge](tracking-links.md)
- [Repeated links](repeated-links.md)
- [Rejected events: a sample, and a 2xx for shippers](rejections.md)
- [Reading input as it is really written](reading-input.md)
- [Mapping JSON, and inputs that were not tuned for](mapping-json.md)
- [The user says whether loaders clean](cleaning-is-declared.md)
- [Flags say what an import's columns hold](flags-say-what-columns-hold.md)
- [Named sources](named-sources.md)
- [An import reports its duplicates, and its sources outlive partition 0](an-imports-duplicates.md)
- [Auditing imported history](auditing-imports.md)
- [Auditing large windows](auditing-large-windows.md)

## Reads and pages

- [Serving](serving.md)
- [Streams](streams.md)
- [Reads in rounds](reads-in-rounds.md)
- [Long reads: weigh first, share by time, stop with the client](long-reads.md)
- [Serving at the full load](serving-at-full-load.md)
- [Spending freshness before refusing](spending-freshness.md)
- [An exact top among millions of values](breakdown.md)
- [Breakdowns by any field, over time, and with users](breakdowns-by-any-field.md)
- [The whole network's counts](the-whole-networks-counts.md)
- [The feed of changes](feed-of-changes.md)
- [The feed of changes, by column](the-feed-by-column.md)
- [Exporting few rows of many advertisers](exporting-few-rows.md)
- [Dashboard](dashboard.md)
- [The advertisers' page: dates, paper and phones](advertisers-page.md)
- [The operators' page](operators-page.md)
- [Pages that mislead](pages-that-mislead.md)
- [Pages that misled](pages-that-misled-in-0.6.0.md)

## Gateways and overload

- [The gateway: HTTP layer, flush delay and overload](gateway.md)
- [Turns: how a gateway batches, and what a turn costs](front-turns.md)
- [Overload: one signal, a window, and a fair queue](front-overload.md)
- [TLS ends in the node](tls-in-the-node.md)
- [Long bodies, dead partitions and deadlines](admitting-long-bodies.md)
- [Floods of connections and of reads](floods.md)
- [Live events before backlogs, and cheaper crowds](live-before-backlogs.md)
- [What a refusal costs, and how few a crowd needs](cheap-refusals.md)
- [Overload that moved leaders, and the seconds of a freeze](overload-and-freezes.md)
- [One advertiser overloads its partition](overload-of-one-partition.md)
- [Overload under TLS: no decrypting in vain](overload-under-tls.md)
- [A surge on one partition](surge-on-one-partition.md)
- [Reads under overload](reads-under-overload.md)
- [Serving under strain](serving-under-strain.md)
- [A storm of readers](storm-of-readers.md)

## Slow machines, placement and growth

- [The control plane](control-plane.md)
- [Slow machines](slow-machines.md)
- [Lost time: moving work off a half-slow machine](lost-time.md)
- [The slowest leader](the-slowest-leader.md)
- [Where the seconds of a fault go](seconds-of-a-fault.md)
- [Scaling over separate machines](scaling.md)
- [Dividing the roles of a large cluster](dividing-roles.md)
- [Fewer leaders, and which of them a turn waits for](fewer-leaders.md)
- [Many leaders: a longer linger, or relays](many-leaders.md)
- [What a turn waits for on a few machines](cores-for-loops.md)
- [Spreading a partition over stripes](stripes.md)
- [Shards and homes](shards-and-homes.md)
- [Placing stripes, and deleting them](placing-stripes.md)
- [Giving new stripes their ids](warming-stripes.md)
- [Resizing without a step in the pause](resizing-without-a-step.md)
- [Events outside a stripe's share](events-outside-a-share.md)
- [Spreading by load](spreading-by-load.md)
- [Spreading by default](spreading-by-default.md)
- [Growing with no operator](growing-with-no-operator.md)
- [Rounds that don't wait for the slowest stripe](rounds-without-the-slowest.md)
- [Thin homes](thin-homes.md)
- [Spreading a flood sooner](opening-stripes-sooner.md)
- [Fresh near capacity](fresh-near-capacity.md)
- [Reused log files](reused-log-files.md)
- [Cheap late events](cheap-late-events.md)
- [Where the time goes, at full size](where-the-time-goes.md)
- [A spread cluster on many machines](growth-on-many-machines.md)

## CPU and memory

- [Speed of the live path](speed.md)
- [CPU for each event, and scale without tuning](cost-and-scale.md)
- [What files cost a node](cost-of-files.md)
- [What folds and steps cost with short turns](cost-of-folds.md)
- [The cost of readers](cost-of-readers.md)
- [Cheaper readers](cheaper-readers.md)
- [The cost of requests, and of falling behind](cost-of-requests.md)
- [Requests without Python, and beside the loop](requests-without-python.md)
- [Overload, other shapes, and a second attempt at CPU](cost-of-shapes.md)
- [What the slow path costs](cost-of-steps.md)
- [Taking turns after a closing](taking-turns-after-a-closing.md)
- [Closings that don't show](closings-that-dont-show.md)
- [What sums and views cost](cost-of-views.md)
- [What the fixes of 0.6.0 cost at the standard load](cost-of-the-fixes-of-0.6.0.md)
- [What large events cost, and what was cut](touching-payloads-once.md)
- [Why runs near capacity failed with CPU to spare](tracing-capacity.md)
- [Capacity of 0.7.0, and a collapse that did not repeat](capacity-of-0.7.0.md)
- [Cheaper loops: huge pages, peers' TLS, and a ledger at capacity](cheaper-loops.md)
- [Cheaper messages, and the ledger at the release](cheaper-messages.md)
- [Forking workers from one warm process](forked-workers.md)
- [Flat memory](flat-memory.md)
- [What a node's memory holds](memory-of-folds.md)
- [Where ten nodes' memory goes](memory-of-steps.md)
- [A budget of memory for views](memory-of-views.md)
- [Jobs within a node's memory (bugs 1025, 1026, 1027)](jobs-within-memory.md)
- [Large imports beside live events (bugs 1400 to 1403)](large-imports-beside-live-events.md)
- [How long the commands take](command-times.md)

## Measurements

- [The second sync and the marks on the standard load](second-sync-and-marks-on-the-standard-load.md)
- [The benchmark's method](benchmark.md)
- [Instruments for the front, the ledger and separate machines](instruments.md)
- [Placing leaders by the speed of their machines](machine-speed.md)
- [The baseline](baseline.md)
- [The figures of 0.2.0](figures-of-0.2.0.md)
- [The figures of 0.3.0 and 0.4.0](figures-of-0.4.0.md)
- [Final timing](final-timing.md)
- [The figures of 0.5.0](figures-of-0.5.0.md)
- [Every run on the way to 0.3.0](runs-of-0.3.0.md)
- [Runs on the way to 0.4.0](runs-of-0.4.0.md)
- [Runs on the way to 0.5.0](runs-of-0.5.0.md)
- [The runs of 0.7.0](runs-of-0.7.0.md)
- [Where the extra bytes of 0.7.0 go](bytes-of-0.7.0.md)

## Tests and CI

- [Simulating the coordinator and the file replicator](simulating-whole-nodes.md)
- [The history check](history-check.md)
- [The time that CI takes](ci-time.md)
- [Full runs of the tests since 0.5.0](ci-runs.md)
- [The tests on two cores](tests-on-two-cores.md)
- [A check of the tests that were replaced after 0.5.0](replaced-tests.md)
- [Tests in one process that failed by chance](chance-failures-in-process.md)
- [Tests on real clusters that fail by chance](chance-failures-on-clusters.md)
- [Proving the causes of chance failures](proving-chance-failures.md)

## Checks by those who wrote none of the code

- [Trying to break the upgrade to 0.7.0, and the mark](breaking-the-upgrade-to-0.7.0.md)
- [Bugs, and how they were found](bugs.md)
- [Judging disasters from outside](checking-disasters.md)
- [Checking relisting, forgotten merges and sums on real nodes](checking-lost-files-and-replays.md)
- [Checking the native passes, admission and repeated links (bugs 1580 to 1585)](checking-the-native-passes.md)
- [Checking spread partitions](checking-spread-partitions.md)
- [The finders' scripts on `61b8ba6e`](finders-scripts-on-0.6.0.md)
- [Following the manual of sums and views](following-the-manual-of-sums.md)
- [Marks and restores, checked by a model that wrote none of the code (bugs 1380 to 1385)](marks-and-restores-checked.md)
- [The last check of losses, wrong answers and budgets in 0.7.0](last-check-of-losses-and-budgets.md)
- [The outside check of 0.5.0](outside-check-of-0.5.0.md)
- [An outside check of 0.6.0](outside-check-of-0.6.0.md)
- [An outside check of 0.7.0](outside-check-of-0.7.0.md)
- [An outside check with real power cuts and machines that half work](outside-check-of-half-working-machines.md)
- [An outside check of quick resizes, surges and kept counts](outside-check-of-resizes-and-surges.md)
- [An outside check of cheaper reads, partial rounds and spreading by default](outside-check-of-reads-and-rounds.md)
- [An outside check of upgrades, spread partitions, sums and sources](outside-check-of-upgrades-and-growth.md)
- [The clients' record, checked for 0.6.0](record-check-of-0.6.0.md)
- [Trying the manual from a fresh clone](trying-the-manual.md)
- [The manual of 0.7.0, tried by a newcomer](the-manual-tried-0.7.0.md)
- [Twenty contradictions in the manual](contradictions-in-the-manual.md)
