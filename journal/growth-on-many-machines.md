# A spread cluster on many machines

## The questions

On one machine with 32 cores, a spread partition carried 1.6 to 2.2 million events/s, and then the cores ran out
([runs-of-0.5.0.md](runs-of-0.5.0.md)). **What limits a spread cluster between 2 and 6 million?** The suspects were the home's leader, gateways that
cut each turn into parts for many logs, steps that wait for their slowest part, uneven placement, and replays that one node reads.

Twelve machines of four cores are the fewest that exceed 32 cores' rate with several homes spread at once, so the first runs used those. **Does it hold with 48 gateways, each
of which talks to every leader?** That needed all 24.

## How it was measured

`python -m benchmarks.machines`: a new cluster with six partitions for each run, two nodes on each machine, TLS for clients and peers, 2,000 streams, and a connection for each 250 or 280 events/s.
"Whale" puts half of the events in one advertiser. "Short" runs last 20 s, and have no replay and no events for closed windows. The others last 40 s, with both, and see a closing and the
replay's switch. A replay covers only the run's own events. Unless stated, the stripes were ordered by hand before the load, and a sampling profiler ran in every node.

The machines are virtual, and their traffic passes tunnels that take about 0.7 of their four cores. **Their hosts withhold up to half of a machine's time, and another machine's from
one minute to the next.** That outweighs most changes below, so the tables give the worst store's stolen time, and single runs prove little. Set A is EPYC family 25, and the others are family 26.

## The answer

The limit was never the sum of CPU: every collapse left a third of it idle. A request has events for nearly every log, so **it waits for the slowest leader.** A sender has one
request in flight and four due each second, so once that wait averages 250 ms, senders fall behind for good. Whatever makes one leader's loop slow sets the cluster's capacity.

| What was wrong | How it showed | Change | What it gained |
|---|---|---|---|
| A spread home looked idle, since its stripes take the events | One node was given four homes to lead | A home counts for 100,000 events/s and a tenth of its stripes' | No homes stacked after that. The run also changed machines. |
| Balancing moved busy logs for small gains | 37 moves in 80 s. Each new fold took 10 to 40 s, and each new leader held up its partition's steps | A toll of 0.5 or 1.5 times the squared load | 2 to 4 moves of stripes in such a run |
| Steps had a fixed size, and the home's part followed the slowest stripe's | The whale's step workers ran at 0.12 cores and others' at 0.26, for the same rate. Closed to exact took 27 s, and late events were refused. | The parts run together, and a step that is behind takes three times as much | 2.4 to 4.3 s. The two were not timed apart. |
| A replay task fetched all shares of its minutes | 1.0 to 4.9 million events/s replayed, though mostly in overloaded runs | Holders count the shares | 18 to 24 million. A run with 4.9 million had this change too, and was overloaded. |
| Nodes that led also folded as other stripes' standbys | A log of stalls over 70 ms named those nodes, inside folds | Followers share one node of a machine | Of 54 followers, 6 rather than 15 are on leading nodes |
| Half of all gateways were above the median, and sent away 20 senders a second each | The busiest gained senders nearly as fast as it lost them | The number grows with the square of the excess | Not timed by itself |
| Turns doubled to 100 ms from 20 leaders on | See below | From 40 on | p99 from 726 to 454 ms |
| A stripe's leader decoded each entry twice | 5.5 of its loop's 62% | It keeps the columns for the round | Not timed; the profile suggests that share |
| Rounds began at any moment, and readers could force 50 a second | 6% of a home's loop went into adding up | They begin after the gateways' turn, and wait for what has arrived | Not timed by itself |
| A stripe's leader that returned took the meantime for a backlog | 19,463 events refused in one run | It forgets how far it was gathered | |

### Turns

Set C, 5 million events/s, Zipf, 26 logs, short runs in a row. Times are in ms.

| Turns | Freshness p50; p99 | Acknowledgement p50 | Events per CPU-second | Stolen |
|---|---|---|---|---|
| Together, every 100 ms | 278; 726 | 165 | 168,899 | 24% |
| Staggered, every 65 ms; leaders write every 8 ms | 270; 497 | 135 | 152,187 | 16% |
| **Together, every 50 ms** | 235; 454 | 109 | 168,519 | 17% |

I had guessed that common turns queue in bursts at every hop, and one run on set B agreed: staggering cut the waits for the leader and the commit from 44 to 28 ms. In two pairs of runs with the whale it lost
once (756 against 395 ms) and won once (458 against 560). It always costs a tenth more CPU, for the smaller entries, so it went to `experiments/staggered_turns.patch`. I had also expected half as many turns to save CPU, and they saved none.

### What did not help

- **Making leaders shed their senders first,** by counting them a quarter of a core busier. Dismissed senders pick any gateway, so they kept coming back, and handshakes took 3% of every loop.
- **Writing as soon as a megabyte is queued.** It cut the same waits from 51 to 31 ms in one run, and freshness did not follow.
- **More logs.** At 5 million on set B, a turn was answered in 198 ms with 21 logs, 196 with 28, and 289 with 38. So spreading by load aims at 0.35 of a core for each log.
- **Updating streams every 100 ms where they are few.** It gained about 20 ms in one pair (427 against 454), and overrode a protection against overload. Runs marked ‡ below had it.

## Every run

Rates are millions a second. A run without a score fell behind, and had not finished when its time was up. None of those that were checked had a wrong count.

| Set | Code | Load | Logs | Saved | Freshness p99 | Stolen |
|---|---|---|---|---|---|---|
| A, 12 machines | As at first | Whale, 2 | 12 | All | 571 ms | 17% |
| | | Zipf, 3 | 21 | 2.17 | No score | 7% |
| B | Homes weighed, rounds after turns | Whale, 4 | 27 | 3.02 | No score | 41% |
| | | Whale, 4 | 13 | 3.89 | No score; 0.9 to 1.8 s | 46% |
| | | Zipf, 5 | 28 | 4.65 | No score | 41% |
| | Tolls; short | Zipf, 5 | 28, with long and short turns; 21; 38 | 4.25, 4.68; 4.67; 3.66 | No score | 26 to 41% |
| | Steps catch up; short | Whale, 4 | 13 | All | 1,584 ms | 48% |
| | The same, with leaders shedding first; writing early too; staggered instead | | | 3.90; all; all | 3,706; 3,190; 1,051 ms | 47% |
| C | Staggered; short | Whale, 4 | 16 | 3.95 | 756 ms | 20% |
| | Not staggered; short | | | All | 395 ms | 19% |
| | Staggered; short | Zipf, 6 | 27 | 4.41 | No score | 28% |
| | Staggered, by load, after 45 s of load | Whale, 4 | Up to 22 | 3.25 | No score | 20% |
| | Staggered, quicker shedding | Whale, 4 | 17 | All | 458 ms | 14% |
| | Not staggered | | | All | 560 ms | 30% |

In set B the generators lost up to half of their time too. One further run was void, because my log of stalls crashed two nodes, and in another the generators started late.

### Later runs on 24 machines

All are on set C, without the profiler unless they are short.

| Code | Load | Logs | Saved | Freshness p99 |
|---|---|---|---|---|
| Turns of 50 ms; short | Zipf, 5 | 26 | All | 454 ms; 427 ms‡ |
| | Zipf, 6 | 27 | All | 684 ms; 1,010 ms, with 31% stolen; 3,490 ms‡, with late generators |
| 0.4.0; short | Whale, 4 | 6 | 2.15; 2.0 in plain HTTP, while another run disturbed it | No score |
| On 48 machines, without a replay | Zipf, 10 | 35 | 8.8, by the nodes' counters | No score |
| Final, with a machine frozen for 25 s | Whale, 4 | 18 | All | 670 ms; 1.9 s in the worst second. No stream broke. |

A few more were void, because the generators started late or a machine was lost. One generator's results of the run on 48 were lost, so its counts were not checked.

### With nothing chosen by hand

The load starts at once on six cold partitions, and the measurement of 45 s begins 72 s later. Senders give up after 5 s.

| Code | Load | Saved | Freshness p99 | What happened |
|---|---|---|---|---|
| Before the brake; after 55 s | Whale, 4 | All | 2.9 s | The whale's resize took 48 s. The last 10 s were at 0.5 to 0.7 s. |
| With the brake | Whale, 4 | 3.65 | 32 s | The whale had 13 logs after 12 s, and freshness was 0.3 to 0.8 s. Then a partition that kept up was spread, and braked for most of 20 s. |
| | Whale, 4 | All | 5.2 s | Three more partitions were spread, in 6 to 36 s each. The last 20 s were at 0.6 to 1.2 s. |
| | Zipf, 5 | 3.79 | No score | Nine resizes. Three partitions first got two logs, and needed four or five; those second resizes took 37 to 50 s. |
| | Zipf, 6 | 5.02 | No score | All six had three to six logs after 51 s, and senders were still over 5 s behind at the end. |
| Final: a partition that keeps up brakes less | Whale, 4 | All | 601 ms | The whale's worst 10 s were 1.6 s. Two more partitions were spread, and nothing was refused. |
| | Whale, 4 | 3.76 | No score; 0.45 to 5.2 s | Two resizes fell into the measurement, and their brakes refused 5.5 million events. |

The pauses, as the homes log them, were at most 0.55 s in all but three of about 35 resizes, which took 0.70, 0.96 and 1.22 s. **That leaves out the brake,** which refuses events for seconds before.

### A step in load

On top of a million events/s, one campaign gets 2.5 million more, from senders of its own. There is no replay.

| Code | Its partition was spread after | It was fresh for good after | Other partitions' worst 10 s |
|---|---|---|---|
| Before the brake, with the burst in the base's requests | 27 s | Not in 65 s; no score | |
| With the brake‡ | 15 s | 52 s | 12.7 s |
| Final | 10 s | Never for good. From 40 s on, seconds were at 0.3 to 0.85 s, with up to 38% stolen. | 8.3 s |

In the first run the home saved 250 MB/s while its steps archived 96, so the backlog grew to 950 MB. That led to the brake. Others still suffer, because nearly every request of a plain sender
holds events for the braked partition, and resending them takes up its connections.

### Twenty minutes

Two million events/s with the whale, default windows and a replay, on 24 machines with 12 stripes ordered by hand. All were saved, and no group of the 2.42 billion events was wrong. The run still
has no score, since the generator asked for its last receipts too slowly; that is fixed. Freshness p99 in intervals of 40 s was 307 to 2,718 ms, and over 0.5 s in 13 of 30. Memory grew from 26 GiB,
and stayed at 57 to 59 in the last four minutes, which is too short to call it flat.

Balancing made 68 moves, so the toll now also covers busy partitions beside stripes. A standby's slow rebuild lost a file to a compaction, and began again. Neither fix has had a long run.

### Six machines

Twelve partitions, Zipf and a replay. The last two runs of each release in plain HTTP were in turn. At that rate both are at their limit, and the machines decide.

| Offered | 0.5.0 | 0.4.0 |
|---|---|---|
| Plain HTTP, 2 | 3,456 ms, with 1.90 saved and 25% stolen; 364 ms; 2,054 ms | 492 ms; 844 ms; 5,529 ms, with 1.82 saved and 24% stolen |
| TLS, 1.3 | 368 ms‡ | |
| TLS, 1.5 | | 2,484 ms |
| TLS, 1.6 | 2,271 ms | |
| TLS, 2; 2.5 | Saves 1.58; 1.45. No score | |
| TLS, 1.2, with a machine frozen | 11.4 s in the worst 10 s, and 4.1 s from 10 s on | |

## What came next

[The slowest leader](the-slowest-leader.md) has the later runs, without the brake, and what is left.
