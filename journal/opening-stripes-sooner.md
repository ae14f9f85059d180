# Spreading a flood sooner

**Problem.** New logs took up to 17 s to open under load, and a surge was sometimes not spread at all. Senders queue meanwhile, and a queue of 12 s never drained on 24 machines.

## Where the time goes

Seconds from the start of the load. The first column is 12 nodes on eight cores, with 750,000 events/s and a fixed threshold. The others are 24 machines with 2 million events/s, half in one advertiser, under TLS. Each is one run.

| | One machine, before | 24 machines, before | With the quicker pipe | The limit |
|---|---|---|---|---|
| Until the decision | Does not apply | About 7 | About 8 | 1 |
| Until the home has planned | 0.2 | 1.3 | 0.4 | 0.05 |
| Until the new logs begin to load | 0.25 | 0.9 | 1.0 | 0.05 |
| Loading the ids | 1.8, for 4.7 million | **10.7,** for 7.9 million | **5.4,** for 7.3 million | 0.5: 210 ns an id, on three nodes |
| Of that, each load | 0.9, 0.35, 0.14 | | 0.6 to ask; 2.4, 0.9, 0.8, 0.6 | |
| The pause | 0.04 | 0.12 | 0.12 | |

Release 0.6.0 loaded in 5.0 s on the same machines. It had two folds for each stripe, where there are now three.

## Loading

The old log goes on saving while the new ones load, so the time is the ids divided by the *difference* of the two speeds. With free cores, two holders divided 4.4 million ids a second. On 24 machines they managed about one.

**The cause was the worker's pipe.** A piece's keys are 2.3 MB, and a socket holds 200 KB. The loop empties it once in a turn, and the worker waits meanwhile. So the busier the loop, the slower the resize that would relieve it.
A worker that computes for 25 ms, beside a loop with turns of 10 ms:

| | One job at a time | Jobs sent ahead |
|---|---|---|
| The default buffer | 145 ms a piece | 128 |
| 4 MB | 43 | **28** |

Linux grants at most twice `net.core.wmem_max`. That was 4 MB here. Where it is 208 KB, expect about half of the first row's time; that was not measured.

| Change | By itself |
|---|---|
| Larger pipes for all workers, and jobs sent ahead | Above |
| The `ids` worker has the node's priority, since senders wait for it | Not timed apart |
| The new stripes' nodes divide archives too, and read only the three columns that they need | With all of the above, 21 million ids took 6.0 s against 6.3 on eight shared cores. **That shows nothing:** those cores are the limit, mostly for remembering each id three times. It should help where a partition has minutes of archives, and was not timed there. |
| The old log stops once the next load should take under 0.4 s, and not only when loads stop shrinking | By the loads above, 0.8 s. The pause is a little longer. |
| A home looks for a wish every 0.1 s, and not every 0.5 | 1.3 to 0.4 s, above |

## Deciding

A surge of 1.25 million events/s on twelve nodes **was never spread,** and ended by saving 300,000. Its trace showed three faults.

| Fault | Change |
|---|---|
| The loop took 1.2 million with 0.55 cores, but the steps could not. Their CPU time was an average over 30 s, so it showed little until the backlog had cut the credit. | Steps are charged their cost for a byte, times the present rate. That shows within 3 s, in a test with a fake clock. |
| Once cut, the log used 0.31 cores, and refusals count only from 0.35. So the limit followed the throughput downwards. | A log that is far behind with its steps counts from half of that. One whose steps are stuck still doesn't. |
| No node had room. Those eight cores were full before the first refusal, and decoding the resends kept them so. | A partition that refuses needs no room, if it may have four times its logs. This rests on reasoning: on a cluster that has the cores, resends could hide them in the same way. |

On 24 machines a fourth showed. Senders with one request in flight wait, and are not refused, so nothing shows the demand. And a flood makes any leader lose time, which quadrupled the patience.
A partition that may have four times its logs is now *cramped*: a full leader counts four times, and gets half the patience. With a fake clock, that decides in under 3 s, for six logs.
Too many logs cost little there, since the whole cluster's load fits a few.

## Runs of the final code

`benchmarks.surge --tls --nodes 12 --rate 80000 --step 850000`, on eight cores that also run the generator.

| Events in the step's requests | Decided after | Opened after | Refused | Freshness p99, by 10 s |
|---|---|---|---|---|
| 5,300 | 1.7 s, five logs | 3.9 s | 2.9% | 1.6, 3.0, 4.8, 5.5 s. Every count was right. |
| 1,060 | 1.9 s, five logs | 4.5 s | 5.3% | 2.3, 3.9, 6.2, 6.8 s. No score: it had not settled 6 s after its end. |

**The spreading is quick, but neither run became fresh, so the target of 30 s is not shown.** Those cores can't carry that rate: the loops took 4.1 to 4.9 of them and the generator 1.5 to 1.7, before steps, threads and readers.
Loops lost time, and four or five homes handed over. An earlier run with 750,000 in plain HTTP and a fixed threshold stayed under 0.5 s in each 10 s.

**A wrong reading:** these runs reported over a third of the cores idle, and I first looked for a wait. The script read the whole machine's cores, and not its own. That is mended.
The [run whose p99 rose to 4.4 s](growing-with-no-operator.md#runs) has the same shape, with a late generator, and was probably short of cores too. It was not repeated.

| Not built | Why |
|---|---|
| Read the demand from the events' times | If the saved events' times advance by 0.3 s in a second, the demand is the saved rate over 0.3. That would replace the weights, and would also tell catching up from a surge. But imports and resends blur it, and it needs runs on many machines. |
| Stop a flooded log at once | It would load sooner, but the partition's other advertisers would wait for seconds. |
| Standbys take the keys from their leader | The holders would send a third of the bytes. The pipe was the limit, and not those. |

## What stands in the way

1. The last loads are short of turns and not of cores: ten small pieces take 0.6 to 0.8 s, through the loops of an overloaded log.
2. Every first stripe still copies [all of its home's runs](warming-stripes.md). A flood on a partition with 17 minutes of ids has still not been timed.
3. `kestrel cluster wait` took 75 to 120 s after surges. By reading, that is the pace: it rereads every copy, and a node whose live work is slow grants that 4 MiB a second. It was not traced or changed.
