# Scaling over separate machines

All machines are AMD EPYC virtual machines whose traffic goes through tunnels that use their own cores: about a fifth of
a 2-core machine at full load. Processors differ by up to a factor of two between machines. Each figure is one run.

## Eight times the machines

Two cores and one node on each machine, real etcd. `kestrel bench --url … --rate R --no-replay --duration 20s`, with
senders, streams and queries in the standard load's proportion to R. Every count was right in every run.

| Machines | Design | Offered | Saved | Acknowledgement p50 | Freshness p99 |
|---|---|---|---|---|---|
| 3 | All roles, 3 partitions | 150,000 | 150,000 | 97 ms | 330 ms |
| | | **200,000** | 200,000 | 364 ms | 878 ms |
| | | 250,000 | 152,000 | 5.2 s | 37 s |
| 8 | All roles, 8 partitions | **400,000** | 402,000 | 188 ms | 449 ms |
| | | 500,000 | 417,000 | 2.0 s | 4.0 s |
| 24 | All roles, 24 partitions, 75 ms beat | 600,000 | 601,000 | 142 ms | 361 ms |
| | | 900,000 | 789,000 | 1.0 s | 3.0 s |
| 24 | 14 gateways and 10 stores, 75 ms beat | 900,000 | 896,000 | 230 ms | 577 ms |
| | | 1,100,000 | 948,000 | 1.4 s | 4.2 s |
| 24 | 11 gateways and 13 stores, 40 ms beat: **kept** | 900,000 | 899,000 | 92 ms | 210 ms |
| | | **1,050,000** | 1,049,000; 1,067,000 | 137; 275 ms | 350; 487 ms |
| | | 1,200,000 | 1,182,000 | 577 ms | 1,041 ms |
| | | 1,300,000 | 1,076,000 | 2.2 s | 5.0 s |

That is 5.3 times the throughput on 8 times the machines, against a target of 6. At 6 times, freshness missed the second
by 4%. The last design changed the split of roles and the beat together, so their shares are unknown.

**I expected CPU to be the limit, and it wasn't.** When 24 machines fell behind, their node processes were 50 to 66%
busy. A sender has one connection and sends four requests a second, so it keeps up only while answers take under 250 ms.
A request of 33 events touches nearly every partition and waits for the slowest, which is the largest advertiser's
leader, on two cores that it shares with its slow path, its readers and the tunnel. Fewer pairs of gateway and leader,
and shorter bursts, both shorten that wait.

**Range queries fail before ingest does.** In the second run at 1,050,000, 470 of about 5,300 timed out, and in the first
none. The largest advertiser gets a tenth of all queries, and one worker answers them. Letting the standby answer reads
with a cursor would halve that; it is not built.

**Three small machines under overload** saved 76% of their capacity, not the 80% required. That run included streams and
queries in proportion; `speed.md` has a longer one that kept 100%.

## Thirty minutes at full load

Six 4-core machines, 12 nodes and 12 partitions, the default lateness, replays running, and one 4-core generator
(commit `d1c5987`). All 729 million events were checked and right, and none was refused.

- Memory on the six machines together rose to 38.9 GiB in 18 minutes, as ids filled their window, and was 37.6 GiB nine
  minutes later. It ended at 39.6 GiB, after the replay's switch.
- Freshness p99 for each minute stayed between 323 and 779 ms for 29 minutes, with no trend.
- In the last minute the replay switched, all 2,000 streams were sent their hour again, and p99 was 2.1 s. The generator
  reported that it had fallen behind by up to 1.8 s and lost 165 streams, so I can't say how much of that is the
  cluster's. It lifts the whole run's p99 to 1.3 s.
- Reads of the last hour took 454 ms at p99, far above the 50 ms seen on one machine.

## A billion events

Ten 4-core machines, 20 nodes and 20 partitions. Seeding a billion events over 90 days took 11.5 minutes, at 1.45 million
a second, and about 12.5 GB on each machine.

The first run was lost to the benchmark itself: it ended the history at its distant start time, and the cluster rightly
rejected events from the future. With them went its check of that history, so `kestrel audit` recounted it instead.

The second run had one 4-core generator, which fell 1.8 s behind; freshness p99 was 3.4 s, and the replay ran at 26.5
million events a second. Without a replay the same generator lagged by 85 ms, and p99 was 336 ms. I blamed the generator.

**That was wrong.** With four generator machines, which kept up, and an audit running too, p99 was 4.0 s, against 265 ms
with neither. The replay really did stall live counting, and the budget had not noticed: see `pacing.md`. After the fix it
is 411 ms against 262, at 9.9 million events a second.

A profile of one node in that run showed only ordinary work, spread thinly: 950 messages a second each way, for 20,000
events. Twenty gateways times twenty leaders is a poor layout for this load. I had just shortened the beat for every
cluster with ten partitions or more, on the evidence of the 24 machines; seeing these nodes 70% busy, I blamed that and made
it a setting. They were as busy at 75 ms, so that guess was wrong too, but no one beat has been shown right for all layouts.

## Not run

The run on 1,000 machines. It is rehearsed on 24 machines with 72 nodes, most of them history nodes, which formed within
about 12 s and took 100,000 events/s at a freshness p99 of 247 ms, with replays at 5.8 million events a second.
