# Floods of connections and of reads

**Problem.** The history check had failed its floods for four rounds ([bug 113](bugs/bug-113-late-refusals.md)), and in seed 209 a flood caused takeovers.
Each round had added a control. This time every kind of late answer was traced first.

A probe, which was not kept, sampled each process's stack, and logged every gap of its event loop with the CPU time, the wait for a core and the garbage collection in it.
Unless stated, runs were on a busy machine, at a load average of 30 to 85 on 32 cores.

## Where the time went

| Symptom | Cause | Change | Its gain by itself |
|---|---|---|---|
| Takeovers | Five nodes on one core get a seventh of it each. A collection of 50 ms then makes a gap of up to 0.65 s, and followers wait 0.5 s. | A leader whose loop keeps lagging asks for up to 1.5 s more (`log/grace.py`). | See the runs below. |
| New connections without an answer in 2 s | They were admitted by a count that followed throughput, and accepting took up to 50 ms at once. Iterations took 0.1 to 0.4 s, and saving needs about ten. | They get only the time that the loop can spare (`http/newcomers.py`). | Slowest answer from 2.1 s to 1.1 to 1.4; slowest 429 from 0.85 s to 0.66; unanswered from 110 in two floods to none in four |
| Long reads refused after 6 s | A `scan` job computes for 20 ms, but passes through about eleven iterations before the next begins. One leader finished 1.3 a second, so a round of ten readers took 8 s. | Ranges of few counts in many windows have the `series` worker, which takes jobs ahead. | Under TLS a flood's slowest answer took 3.8 to 4.9 s, against 4.9 to 10 |
| Under TLS, 429s for reads after 1 to 2 s | A first read's wait in the kernel was not counted. A serving process with 18% of a core ran a handler of 0.6 ms for each refusal, and 400 of those take 1.3 s. | The kernel dates it. A heavy reader's reads wait with the newcomers, and are refused before their handler. | In six floods, slowest 429 from 2.1 s to 0.92, and slowest answer 4.1 s. The two were not timed apart. |
| The same, after 1.25 s | The relay's two directions shared slices as short as 2.5 ms. Answers waited there for up to 0.88 s, which nobody can date. | Each direction has 25 ms. | Not timed apart |
| 429s with lists after 1.1 to 1.5 s | By the code, events wait half a second for admission, and another for credit. | None here | |

Gone: the limit on parsed requests with its early refusals, the gate's measure of lateness, and the throttle's rule for stuck reads.

`kestrel_takeovers` fell when a stripe ended, so one flood showed -11 and could have hidden some. It now only rises.

## What failed, and wrong guesses

- **Refusing in C.** To accept and refuse costs 46 µs. The bare system calls, made from Python, take 21. C could at best halve a cost that was 13% of a flooded node's time, so none was written.
- **That the flood is the load.** Under TLS the check's flood gets about a hundred requests in. Its ordinary clients cost each node a quarter of a core, so five nodes fill one core before any flood.
- **Deleting the gate.** Without it, 18,000 senders that retry at once were all served in one run of three. In the others, accepting and refusing took half of the core. It is back, and narrows by the size of the crowd.
- **Cheaper `scan` jobs.** Writing an empty window's text only once is kept, but the slowest read still took 10 s. The job's CPU time was not the limit.
- **Serving newcomers for as long as accepting them took.** It was meant for bug 111, but let twice as many in, and three floods left 323 to 651 requests unanswered.
- **Finishing a handshake at once after asking for P-256.** Asking is cheap, so thousands came back together. By the code, that is why five requests waited 1.8 s.
- **Answering a late refusal with 503** would pass the check and help nobody. It was not built.

## Asking a crowd for P-256

[An earlier version](overload-under-tls.md) read each client's hello. `http/key_exchange.py` times the handshakes instead, and uses a context that is pinned to P-256 only while over 16 have lately waited or the node is overloaded, they cost
over 1 ms, and pinning at least halves that. Clients that begin with X25519 never cause it, so it gains only where clients rank P-384 first, as on this machine.
A thread was not built: three cores at 400,000 events/s have about one to spare, and 3,000 handshakes with P-384 take seven CPU-seconds wherever they run.

On a quiet machine, with both versions in turn, `benchmarks.reconnect --tls` was fresh again after 3.7, 6.2 and 3.1 s, against 19.1, 15.0 and 13.9 s. So the target of 5 s was met twice in three runs.
A crowd has since been made to outlast its queue by 3 s, which was not timed.

## Runs

The quiet machine ran several of these at once, on four cores each. Its host took 12 CPU-seconds. Those runs came before the changes to the relay, to the newcomers' share and to a new leader's grace.

| Run | Machine | Result |
|---|---|---|
| Seed 11205 | Quiet | Passed |
| Seed 11301, twice at once | Quiet | One passed. In the other, 68 reads were refused late, such as after 1.25 s. |
| Seed 11301, earlier | Busy, shared cores | **Failed:** five reads refused after 1.1 s, and five requests unanswered |
| Seed 11201 | Busy | **Failed:** 140 of 20,831 requests on new connections had no answer in 2 s |
| Seed 209's cluster, spread, with only floods | Quiet | **Failed:** one takeover, 266 late refusals, and failures for 27 s after a flood |
| The tests of bugs 115 and 117, and 113's second | Quiet | Passed four times in four |
| The tests of bug 111, and 113's first | Quiet | Passed three and two times in four. The failures were one refusal, and 429s after 1.23 to 1.26 s. |
| The tester's script for bug 111 | Quiet | Held |

These came after those changes, on the busy machine:

| Run | Cores | Result |
|---|---|---|
| Seed 11301 | Its own | Passed |
| Seed 11201 | Its own | **Failed:** 383 of 25,764 unanswered in the flood of connections. It was stopped there, and heavy newcomers are now held back while saving takes over 0.4 s. |
| Floods of connections and the longest lists, with that | Shared | **Failed:** 0, 90, 0 and 25 unanswered, and in one flood 706 late refusals. A node had a tenth of a core in the gaps. So that change has no measured gain. |
| Seeds 11205 and 11301 on the final code, with `KESTREL_SPREAD_ABOVE=auto` | Their own | Both passed, in one run each |
| Floods of reads, with the throttle never holding a read | Shared | Two were clean. In the third, one garbage collection stopped a serving process for 6 s. Those now come ten times as often, and the throttle stays. |

No run that was checked to its end lost an event or gave a wrong answer.

## What a core can't do

- **Bug 112.** Its 4,000 clients try every 2 s. That is 4.8 cores of handshakes with P-384, and 0.8 with P-256, against a share of at most half a core. Before its handshake, nothing tells a light client at their address from them.
- **Bug 113's first test.** Refusing 8,000 connections a second, at 60 µs with their bodies, takes half of the one core. **Bug 111's** must serve 3,000 a second, at about 0.2 ms. So both need a core that nothing else uses.

## A second round

Seed 11205 then failed once more, with 248 429s of up to 1.12 s. Seed 238, with five nodes and spread partitions, failed in four ways.
Runs had four cores of their own unless stated, on a machine at a load average of 45 to 160.

| Symptom | Cause | Change | Its gain by itself |
|---|---|---|---|
| Seed 11205's late 429s | That run's record was gone, and two more runs passed, with 0.72 s at most. On shared cores they took 1.43 s. There was no long stall: iterations of 30 to 60 CPU-ms lasted up to 0.77 s, and a refusal waits for one or two beyond its patience. | After a second of refusals, newcomers are refused 0.25 s after their arrival. While they come out of the kernel overdue, accepting gets up to half of the loop. | The median 429 fell from 0.41 to 0.45 s to 0.32 to 0.34. In bug 113's flood on two cores, the slowest took 0.61, 1.02, 0.62 and 0.53 s, against 0.78, 0.64, 0.59 and 1.81. That is within the noise. |
| Seed 238's takeovers | `kestrel_takeovers` counted each new log's first election, and the check resizes just before a flood. No gap of a loop in the traced floods reached 0.5 s. | It counts only where there was a leader. | None in four floods, against 11 in six |
| Its 429s for reads after 6 s | A spread partition's reads wait for a round before their worker's queue. After a slow round, all were too old to be refused. | Behind a round of over 0.25 s, an advertiser's 65th read is refused at once. One that has waited 0.5 s is served. | Two late ones in two floods, against nine failures in the earlier run |
| Its nodes' wasted time | Whoever waits for a leader asks three replicas who leads, four times a second. Those calls and their replies were up to 30% of the nodes' messages. | A leader that answers late is asked less often. | 84 calls a second against 159, in one run each. The latter had two cores. |
| Under TLS, bodies of 64 KB saved under 85% of the capacity | Each was decrypted before it was refused. | Once refused bodies exceed a tenth of the work, and 32 MiB, their connections end. | Below |

On a quiet machine, `benchmarks.backlog --cores 1 --tls --events 200` ran with both versions in turn. Each crowd is compared with 450 senders that ran beside it.

| | Before | After |
|---|---|---|
| Thousands saved a second | 220, 262, 293 | 340, 361, 353 |
| Share of what 450 senders saved | 77, 71, 73% | 103, 98, 92% |

The host took 22 CPU-seconds from the first run. **The cost:** a quarter to a third of the crowd's attempts now time out, and hear no 429.

### What failed

- **Refusing an overdue newcomer as it is accepted.** In the model of 4,000 senders, whole iterations then brought only overdue ones, and served nobody.
- **Earlier refusals without more time to accept.** The slowest took 1.61, 0.77, 1.10 and 0.75 s, since refused clients come back sooner.
- **Letting the youngest long bodies in first** (`experiments/youngest_long_bodies_first.patch`). A 429 that lists some events as saved still took 1.36 s, against 1.26 and 1.50.
  Before it was confined to times of short credit, bug 379's backlog also drained about a tenth more slowly.
- **Refusing a 65th read whatever its age.** That hit the gateway's retries too, and 152 came late.
- **Turns of 0.4 s while events are shed,** for fewer and larger entries. In seed 238's floods of connections, 1 and 9 advertisers stayed stale, against 23. Refusals still didn't end.
- **Garbage collection** was my first suspect. In seed 11205 none took over 0.1 s.

### Why seed 238 still fails

Its five nodes use 1.9 to 2.7 cores for the check's ordinary load here. `flood-connections` confines them and their workers to one, of which the nodes get 0.75. The flood itself gets under a hundred requests in.
Iterations then take about 0.1 s, and a round 1.4 to 2.1 s. A read may need two rounds, and gives up after 3 s. A stripe learns the time from rounds, so by the code it then refuses
current events as more than the check's `--ahead 2s` early. Both end within seconds of getting the cores back.

The profile is flat: applying entries takes 11%, and sending, writing entries, the gateway's turns, its answers and handshakes 5 to 7% each. Idle logs are not the cost, since each request has events for every log.

### Bugs 111, 115 and 117

Their tests passed 15 runs in 15: three on four cores of their own, seven on two, and five on shared cores at a load average of 50. They are now `tests/gateway/storms.py`, with the same loads and limits and no mark.
The suite leaves that file out, since enough other work on the nodes' core would fail it. Bug 112's test failed three runs in three, and 113's first failed one in three, with 429s after 1.6 s.

### Every run of the history check

None that was checked to its end lost an event or gave a wrong answer.

| Seed | Code | Result |
|---|---|---|
| 11205 | Before | Passed twice |
| 11205, only connections, on shared cores | Before | 832 late 429s and 71 unanswered. Stopped before its verdict. |
| 11205 | After | Passed twice. The slowest timed 429s took 0.84 and 0.69 s. |
| 11301 | After | Passed twice, with 0.81 and 0.63 s |
| 11201 | After | Passed once, with 0.71 s. **Failed** once: 30 of a flood's 18,045 took up to 1,008 ms. |
| 238, shortened | Before, and at two steps on the way | **Failed** all three. Two more runs, on shared cores and on two, were stopped once they had been traced. |
| 238 | After | **Failed:** stale and refusing in both floods of connections, and eight late 429s |
| 238, only connections | With turns of 0.4 s | **Failed** |

Seed 11201's late ones followed a burst, in which 3,300 of one second's requests were refused while three nodes had 0.65 of a core. An earlier burst reached 964 ms. So the slack is still too small for those.

### Figures of the final code

Commit `821b8d4d` on a quiet 32-core machine, whose host took at most 2 CPU-seconds from a run. Each crowd of `benchmarks.backlog --cores 1` is compared with fewer senders on another core at the same time.
Cores differ by up to a third, and a few senders can understate the capacity. Every count was right.

| Body | Plain: share saved | Times the capacity sent | Under TLS: share saved |
|---|---|---|---|
| 15 KB | 95, 108, 103% | 1.0 to 1.2 | 90, 99, 113% |
| 64 KB | **75, 60, 69%** | 2.3 to 3.1 | 138, 104, 96% |
| 320 KB | **65, 64, 68%** | 6.7 to 9.0 | 102, 118, 96% |
| 16 MB | 99, 111, 101% | 5.8 to 7.1 | **55**, 87, 89% |

So the target of 85% is missed. A light sender was served normally again within 1.2 s in all 24 runs.

| | Each run |
|---|---|
| Bug 378's script: the healthy partitions' share of their events | 99.9, 100.1, 100.3% |
| Bug 379's: the backlog had drained after | 37, 24, 20 s |
| Bug 380's: all had caught up after | 36, 26, 36 s |
| `benchmarks.reconnect --tls` on `a43875cd`: fresh again after | 2.7, 3.1, 2.9 s |
| The same before this entry's changes | 5.4, 3.0, 2.6 s |

Earlier, bug 380's script was given only 50 s, and held in five runs of six. In the other the host took 22 CPU-seconds.

## Left to do

1. Seed 11201 fails in bursts of connections, which starved nodes can't refuse fast enough. Seed 238 needs a shorter round, which by the code passes through some twenty iterations of the loops.
2. A crowd's read that has waited 6 s at its leader still gets a late 429. With a longer limit, such reads had no answer in 10 s.
3. A 429 that lists some events as saved waits for them, for up to 1.5 s in a flood. The history check doesn't time those.
4. Under TLS the check's flood of connections spends its own core on handshakes, and so floods nobody.
5. `serving/throttle.py` stays. It made nine in ten of seed 238's timely refusals of reads. The waits in the relay are still only assumed.
6. In plain HTTP nothing bounds what refused bodies cost. That is the likely reason for the shares under 85%, and was not profiled.

## The five seeds on `d41f456c`

Each run had four cores of its own, on a machine with a load of 80 to 140. The first commands of 238 and 111 were not recorded, so theirs are rebuilt from their descriptions, with TLS, 200 s and 1,000 events/s.
No run lost an event or gave a wrong answer.

| Seed | Plain | With `--spread` |
|---|---|---|
| 11205 | Passed | **Failed:** 159 late refusals; stale and refusing while on one core |
| 11301 | Passed | **Failed:** one late refusal; likewise |
| 238, five nodes | Passed | **Failed:** one late refusal; likewise |
| 111 | **Failed:** 11 of a flood's 211 requests had no answer | **Failed:** refusals for 19 s after a flood of reads |
| 11201 | **Failed** for [bug 857](bugs/bug-857-idle-campaigns-kept-spend-stale.md), and passed with its fix | Passed |

All but 857 have the symptoms of bugs 112, 113 and 461, which stay open. They were not traced again.
