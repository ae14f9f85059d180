# Serving under strain

**Problem.** Dashboards that had fallen 10 s behind never caught up. Skewed polls took a second at p99, and some were refused. A flood past
capacity delayed other readers, and a poll cost a seventh to a tenth of 0.1.0's where the target is a tenth. Nobody had looked at a replay's switch.

Unless stated, runs are of half the load on three nodes and ten cores of a crowded machine of family 26. `by_second` was added to the benchmark
first: a p99 over the whole run had hidden that there were several causes.

## The collapse

I pinned the cluster to one core for 25 s, and then gave it ten again. Forty seconds later no dashboard had caught up, and acknowledgements
were still late.

A dashboard that is behind gives up after half a second, and connects again. The gateway then accepted 400 connections a second, in order of arrival, from a queue of
4,096. So it worked only for clients that had left, and senders stood in the same queue. The remedy for the last collapse was this one's cause.

| Way | |
|---|---|
| Let the benchmark's dashboards wait longer | Not done. Real clients with a time-out behave like these. |
| Refuse at once, and close | Not built. Each dashboard would connect 20 times to work off its backlog. |
| Accept at full speed into a lobby: newest first, with no work for those that have hung up | Kept. |

| Starved for 25 s | Polls are on time again after | Polls that failed |
|---|---|---|
| Before, on two cores | 7 s: it was never 10 s behind | None |
| Before, on one core | Over 40 s, when the run ended | 611,000 |
| Lobby, on one core | 16 s | 260,000 |
| Lobby, on two cores with the generator | 10 s | 92,000 |

Newest first would starve a client that waits patiently, so those get every other place. The lobby opens for connections that come *and go*: 4,000 that
arrive and stay, as after a failure, must not be held to 400 a second. The lobby under TLS has no run under load.

## What a poll costs

A poll took 58 µs of a serving process, of which the kernel had 19. Single lines that only read an attribute took 2 µs: with 2,000 connections, every object is
cold. I guessed that address translation was the cost, and tried huge pages for the whole heap. That changed nothing (1.47 cores with and without).

So the poll now touches fewer objects. A parked connection gets a poller, which reads and writes without the connection's turns, and a view keeps its last answer.
Together they took the serving processes from 1.37 to 1.01 cores at 24,000 polls a second, and the cluster from 11,000 to 14,200 polls per CPU-second. On the same machine, when it was
fuller, the figure was 8,100 to 9,700, and 0.1.0's fell from 694 to 555.

The nodes' share, 0.7 cores with 1,440 fetches a second and a trickle of events, has a flat profile. I left it. At full stretch on provisional minutes the gain over 0.1.0 is only 5.7 times:
an open window's version follows the log, so a kept answer seldom serves twice, and 0.1.0 is over three times as efficient there as at 4,000 polls a second.

## Where the tail came from

| Cause | How I knew | Change |
|---|---|---|
| A process at 80% counted as saturated, and a refused connection rests for 0.8 to 1.2 s | That range was the skewed runs' p99. I inferred this, and did not trace it. | Refusals begin at 95%. None was seen since. |
| Collections of 25 to 80 ms, every 14 s | The collector's callbacks. Nearly all the garbage was one closure that referred to itself, in each call to a leader. | It no longer does. |
| The generator issued 12,000 tokens in the time meant for connecting | Its lag of over a second was all in a run's first four seconds. | It starts later. The load is the same. |
| A poll's fetch waited behind all the streams' updates | Samples of the leader's turns that took over 10 ms: a third were those. | Each update gets a turn of the loop. The gain was not measured alone. |
| After a switch, each advertiser's exact minutes are read again | 100 µs each, half of it spent finding the same blocks. | 47 µs. |
| During a switch, each update went through every stream's 60 owed windows | Freshness p99 was 400 to 520 ms for five seconds, on family 25. | They are set aside, and read over 3 s. |

What remains is the leader's loop. A poll needs its confirmation, and it is busy for 20 to 40 ms after each flush, and longer at a step. An ordinary second
has a poll p99 of 45 to 65 ms and a freshness p99 of 220 to 245 ms, so a few slow seconds decide a run. The next design to try is a confirmation that doesn't pass
through that loop.

## Floods

A flood of 2,000 connections never exceeded capacity, because a connection gets one answer in each tick. It takes about 3,000 connections to each gateway.
Refusals alone can't protect others: the level takes seconds to find, and until then everyone waits for the whole round.

| Step | Load | Others' reads p99 | Answers a second |
|---|---|---|---|
| Before | 9,000 clients, three nodes | 1,522 ms | 65,500 |
| Polls in order of usage, 32 to a turn for each partition | The same | 95 ms | 77,600 |
| The same | 18,000 clients, six nodes, family 25 | 361 ms | 78,000 |
| The node answers a few reads that would wait behind new connections | 18,000, six nodes, family 26; two runs | 177 and 210 ms | 90,200 and 89,300 |
| 8 to a turn, 16 connections adopted in a turn, and usage remembered from 60% busy | The same; two runs | 103 and 110 ms | 85,900 and 94,900 |
| The same | Family 25 | 188 ms | 77,000 |

I took the 361 ms for reads that queued behind the flood's connections, and built the fourth row's change for it. A list of the slow reads then showed them
spread over seven seconds, at five turns of 25 ms each. That change was not measured alone, and may be worth little.

## Runs of busy dashboards

The full load, on six nodes and 32 cores. "Waited" is how long the machine's CPUs waited for the host's. No poll was refused or failed, and every count was right.

| Code | Machine | Load | Freshness p99 | Poll p99 | Worst second at the switch |
|---|---|---|---|---|---|
| Before the switch and the tokens were mended | 25, waited 8 s | Spread, 90 s | 275 ms | 1.8 s | 522; 192 ms |
| | 25, waited 28 s | Skewed, 60 s | 340 ms | 111 ms | 600; 230 ms |
| After | 26, load average 50 to 70 | Spread, 90 s | 577 ms | 273 ms | 819; 449 ms |
| | 26, beside two small clusters | Spread, 45 s | 252 ms | 77 ms | 323; 122 ms |
| Final | 26, beside a second full cluster; 12 streams broke | Skewed, 90 s | 262 ms | 79 ms | 350; 111 ms |
| | 25, waited 128 s in this run and the next | Spread, 90 s | 1.5 s | 252 ms | 340; 181 ms |
| | | In step, 20 s | 239 ms | 183 ms | |
| | 25, waited 65 s | Skewed, 90 s | 278 ms | 81 ms | 497; 169 ms |

The 1.5 s came from the run's first 25 seconds, before any switch. I blame the host, but have only its total wait to show for it. No run of the final code had a quiet machine. Twelve
streams broke in each of the third and fifth runs, and I don't know why.

On 30 separate machines, [the figures](figures-of-0.2.0.md#readers-on-separate-machines) were worse throughout, and the switch did not stand out. Gateways had 14 to 45% of their time idle, and one
lost over a third to its host. I had one start, and didn't trace the 423 broken streams.

The standard load at half scale without a replay, three runs each in turn: the serving processes fell from 0.26 to 0.18 cores, and the nodes stayed at 0.81 to 0.87. That span of commits also holds others' work.
