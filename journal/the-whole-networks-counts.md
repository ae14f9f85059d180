# The whole network's counts

An analyst needed 60 calls for an hour of the network's totals by minute, and a network kept ClickHouse beside Kestrel for such
questions. `all=true` had to answer them under the same promises, with no second way to count. The aims were a stream within 0.5 s at
p99, a day by minute within 0.2 s, and 90 days by day within 1 s.

## Exact minutes

A partition's day of the standard load has 29 million rows: 20,000 campaigns in 1,440 minutes. One made-up block of that size, in CPU time:

| Option | A day's totals by minute | Cost |
|---|---|---|
| Add up the totals by advertiser and minute, which large blocks already have | 138 ms, so 12 s for 90 days | None |
| The same, remembered for each block | 4 ms once it is known. Every takeover, replay or idle worker forgets it. | A cache |
| Store each minute's sum in the block | 8 ms at first, then 6 ms | 8 kB in 105 MB, and 0.3 s on top of the 2 s that writing it takes |

Both are used. The second serves blocks of earlier releases, and those under 20,000 rows. The stored sum is one more entry among a block's
totals, under a step that no earlier reader asks for, so the format's number stays. A test has 0.6.0 read such a block.

**Versions.** A window's version must rise with anyone's amendment. The first idea was the highest version of the blocks that overlap it, which
needs no reading. That falls when compaction splits a block whose rows lie far apart, and it rises at every merge, so that streams would resend whole days.
So the same entry keeps each minute's highest mark, and a partition's version equals the highest of its advertisers'.

## Open minutes

Adding up 120,000 cells in 11 open minutes would read 58 MB for each update (an estimate). A tally's minute now keeps its own sums, for one more
addition to a hot cache line for each event. That was not timed by itself. A listed advertiser's cells are still added up on demand, in C, so
that only readers pay for them. A stream leaves a leader alone for 30 times as long as its update took, which bounds what a huge advertiser costs.

## The top

Each partition could send its own top with all their windows, in one round. With 64 partitions, that is 64 times the answer. So a read ranks
first, with the code of a breakdown by advertiser, and then asks for the chosen names. The promises don't cover who is in a top, so the two rounds need
not share a snapshot.

## The stream

The serving processes' cache is for one partition at one position, and its labels come from one timeline. Teaching it about sums over partitions
would have put tests into the hottest path of all readers. The network's stream has a small copy of its own instead, shared by equal streams. Waiting for
all partitions in each round was rejected, since one slow leader would then stop everyone's counts, and not only `as_of`.

With ten readers on three nodes, 40,000 events/s and ten open minutes, in cores (four runs of 10 s each, in turn with none):

| | Nodes' loops | All processes |
|---|---|---|
| No readers | 0.30 to 0.35 | 0.30 to 0.46 |
| An update every 100 ms, for which the feed listed the changed advertisers | 0.49 to 0.51 | 0.64 to 0.74 |
| Every 150 ms, and it lists only minutes | 0.40 to 0.44 | 0.51 to 0.61 |

The longer period explains nearly all of that gain. What is left is one call for each partition, serving process and `top`. One message for each
leading node, as other streams have, is the next step.

## Beside the benchmark

`python -m benchmarks.network load`, on a 32-core machine that other work kept overloaded throughout. Times are in seconds. All but the last run had updates every 100 ms.

| Load; load average | Readers | The network's stream: p50; p99 | Other streams: p50; p99 | A day by minute: p50; worst | 90 days by day: p50; worst |
|---|---|---|---|---|---|
| 100,000 events/s; 83 | 10 | 0.15; 0.29 † | | 0.27; 0.50 | 0.14; 0.30 |
| 400,000; 52 | 10 | 0.16; 0.51 † | 0.22; 1.23 | 0.19; 0.33 | 0.14; 0.44 |
| 400,000; 52 | 0 | | 0.22; 3.19 | | |
| 400,000; 93 | 10 | 0.37; 0.71 | 2.80; 7.24 | 0.57; 0.72 | 0.32; 0.61 |
| 100,000, on six cores that other work shared | 10 | 0.41; 1.23 | 0.69; 16.3 | 0.55; 2.22 | 0.52; 0.86 |

† Each probe waited for the one before, which understates stalls. The last two runs sent them on a schedule. Neither of those carried its full load.

So 90 days met their aim in every run. The other two aims are neither met nor refuted: the run without readers was itself six times over the limit. The
history had only 25 s of the load spread over 90 days. Joining a day's parts from six partitions takes the gateway about 20 ms of CPU time.

A later run had 16 cores to itself, for five nodes and the generator, at a load average of 45. It carried 399,500 events/s for 40 s, with ten readers:

| | p50 | p99 | Worst |
|---|---|---|---|
| The network's stream | 0.13 | 0.24 | 0.30 |
| Other streams | 0.13 | 0.23 | 0.29 |
| A day by minute | 0.13 | | 0.24 |
| 90 days by day | 0.08 | | 0.13 |
| The same, with the top 100 | 0.42 | | 0.56 |

So the stream met its aim, and a day by minute met it only at the median. The run without readers was cut off by its time limit, so their cost to others was not measured.
On shared cores at a load of 71, a quarter of that load gave a p99 of 0.98 s, and 0.66 s for a day at the median.

### Joining by column, and the readers' cost

A day by minute on an idle cluster of six partitions, in ms of CPU time for each answer. Each stage made objects and calls for each of 1,440 windows:

| | Before | After | What changed |
|---|---|---|---|
| All workers | 39 | 20 | Alike windows share one label, and shares are made by column. |
| All nodes' loops, with their idle work | 21 | 12 | A worker's result passes through undecoded. |
| The serving process | 25 | 18 | It joins many windows in a call. |
| The answer's median time | 49 | 30 | |

The floor is about 3 ms, for 334 kB of JSON. What is left is two objects for each window and partition.

The readers now come and go every 20 s within one run, so both sides meet the same machine. That run had TLS, six nodes and 16 cores of a Xeon, at a load average of up to 58.
It saved 399,800 events/s for 120 s beside a replay, and every count was right.

| In s | p50 | p99 | Worst |
|---|---|---|---|
| The network's stream, ten readers | 0.13 | 0.23 | 0.25 |
| A day by minute | 0.07 | | 0.46 for the first, and about 0.13 after it |
| 90 days by day | 0.04 | | 0.11 |
| The same, with the top 100 | 0.23 | | 0.42 |

| The other streams' p99 in each 10 s, in ms | | Mean |
|---|---|---|
| With the readers | 237, 244, 210, 237, 210, 206 | 224 |
| Without | 225, 212, 206, 237, 212, 242 | 222 |

So the readers have no cost that shows. The second worst day is worked out from the printed percentiles. The first was also the measuring process's first request, which imports aiohttp and
opened eleven TLS connections. After three restarts of an idle cluster, that import and one connection took 0.14 s, and the first day itself 0.06 to 0.09 s. The benchmark now connects beforehand,
and a later run of the same command gave these. A time limit ended it after the load and before the generator's report, so it has no figures for the other streams, the saved rate or the counts.

| In s | The first | p50 | p99 | Worst |
|---|---|---|---|---|
| The network's stream, ten readers | | 0.13 | 0.21 | 0.26 |
| A day by minute, 28 times | 0.195 | 0.05 | | 0.10 after the first |
| 90 days by day | 0.05 | 0.05 | | 0.09 |
| The same, with the top 100 | 0.31 | 0.15 | | 0.30 after the first |

## Under faults

The history check passed with seed 63: 150 s, nine faults, 563 reads and 4,403 messages of the network, 35 of them stale. Seed 64, with `--spread`, found
no wrong answer in 123 reads and 3,742 messages, but failed `completion`. It had six shared cores at a load average near 100. Three advertisers' last
breakdowns, evidence or logs were not read in time, though their final counts were. Starved workers are the likely cause, which was not proved.

A model that wrote none of the code looked into that later. The run's folder was gone by then, so the cause is inferred:

- At its end, the check fetches invoices' evidence for up to three advertisers, and three had stalled. It allows 120 s for two invoices each.
- Evidence is written at idle priority. At a load of 100, such workers ran for only 2 to 6% of the time in which they were ready.
  On six crowded cores, the evidence of one record took 28 s, and one of no record 27 s. At calmer moments those took 1 to 2 s.
- Seed 64 passed three more times, though with only three or four of its faults each. In the first two, 86 to 90% of the network's messages and reads were stale, and said so.
  With 37 logs on three starved nodes, some partition was nearly always behind.

The check now names what each last read was waiting for. Its limits are unchanged.

That model also tried these on real nodes. None gave a wrong answer:

| Trial | Result |
|---|---|
| The history check, seed 1541, with TLS and an upgrade from 0.6.0 | Passed |
| Seed 1542, with etcd and a bucket: killed workers, an emptied disk, a storm, a long pause | Passed. Its load ended before the faults of etcd and the bucket came. |
| Breakdowns with `where`, `step` and `distinct`, while workers and nodes were killed | All 175 answers equalled the first ones. Two got 503. |
| A full top that changes | One message brought the new top, with the right total. |
| A cut of retention under an open stream | It went on, whole above the floor. Expired ranges got 410. |
| A block and its archive lost, given up, and found again | 503; then a higher version marked `incomplete`; then the full count. Open streams showed both changes. |
| A restore | An old cursor got 503, in a read and a stream. |
| An agency's token with etcd down, and after `--recover-metadata` | It read its own advertisers, and no other. |
| 38 different streams at one process | Those beyond 32 got 429. |

One fault came from reading. A stream rests for 30 times as long as an update took, and that was measured by the wall clock. So a leader that lost its core for 50 ms
held the stream back for 1.5 s. It is now CPU time. That gain was not measured by itself.

After the joining by column, seed 1690 passed: 120 s and eight faults, among them a power cut and a rolling restart.
Seed 1850 passed shortly before the release: 150 s, ten faults, 1,039 reads and 3,632 messages of the network, six of them stale.

The block's new entry needs no format number. Release 0.6.0 looks up totals only under the two steps that it knows, so it reads such a block rightly. A block that it merges lacks the entry, and is added up when it is read.

## Grafana

Its times are any milliseconds. Its date formats can cut them to minutes, but that is easy to get wrong in each panel, and would drop the present minute.
Rounding silently would hide mistakes from programs that bill. So `align=true` asks for it. The board's queries are tested against a cluster with a reader's
token, and its one JSONata selector was run by hand.

**It has not been opened in Grafana.** Neither Debian 12 nor the copy of conda-forge at hand has Grafana, so its plugin Infinity was not tried either. The test fills in the board's variables,
sends each panel's query, and finds each panel's columns in the answer. It can't show that Grafana imports the file, that Infinity reads those columns' types and the selector as intended, or how the panels look.
