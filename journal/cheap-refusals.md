# What a refusal costs, and how few a crowd needs

**Problem.** With five times the capacity offered, 85% of it should be saved, for bodies of any size. A crowd with bodies of 64 KB got 66%.

**Result.** The target is still missed. Crowds now get 75 to 92% on whole cores, and far larger ones get less in plain HTTP. [What stands in the way](#what-stands-in-the-way) is the promise of a 429 within a second.

All runs are `benchmarks.backlog --cores 1`, for 12 s, on a virtual Xeon whose cores share real ones. Every count was right. The same code differed by up to a third from one core to the next.
So most comparisons put two clusters on the same core, each with half the senders, and give the events saved for each CPU-second of the nodes. Such a pair still differs by about 7%.
A probe, which was not kept, sampled the nodes' stacks by their CPU clocks. `perf` gave the kernel's part.

## Where the time goes

These three ran at once, before any change. No core was idle, and none waited for a disk.

| | 450 senders of 64 KB | 3,000 of 64 KB | 1,500 of 320 KB |
|---|---|---|---|
| Thousands saved a second | 341 | 245 | 220 |
| Requests a second: saved; refused | 1,705; 1 | 1,224; 2,680 | 220; 1,475 |
| A light sender's wait: typical; longest, s | 0.22; 0.41 | 0.53; 0.75 | 0.26; 0.49 |
| The core's time in Kestrel's C | 34% | 24% | 23% |
| In the interpreter | 32% | 32% | 45% |
| In the kernel | 13% | 23% | 13% |
| In the C library, mostly to copy bodies and find their lines | 7% | 13% | 11% |

Saving a request of 64 KB took 590 µs. This is what refusing one took, from the samples:

| Part | µs | The limit, and why |
|---|---|---|
| Reading it, and two more copies | 20 | 8, which the kernel's copy took. Its lines must be listed, so it can't be dropped. |
| Counting its lines, once it has left the cache | 17 | About 7, as measured while it is still there |
| Dating, ranking and queueing it in Python | 17 | Nearly 0 |
| Sending the 429 | 11 | 11. On loopback that includes its delivery. |
| All | 65 | 26 |

The loss of throughput came to 105 µs for each refusal. I take the rest for slower decoding of bodies that have waited, and emptier caches.
The light sender's wait is the turn of 0.1 s, and the 7 MB that each gateway has in flight.

## What stands in the way

A sender that ignores `Retry-After` is back after 0.1 s, and is owed its next 429 within a second. So each connection that isn't being served costs a refusal every 0.6 to 0.9 s, whatever the gateway does.

If five times the capacity is really sent, there are about four refusals for each request that could be saved. To save 85%, a refusal may then cost 3.6% of serving.
For 64 KB that is 21 µs, which is **below the limit of 26**. For a body of one event, refusing costs half of serving or more. Native code would change neither.

So only fewer refusals help, and there are three ways to them:

| Way | State |
|---|---|
| Serve each sender as late as it may be refused. All that the cluster saves in about a second then need no refusal. | Kept |
| End a refused sender's connection, and limit how fast it gets another. | Kept under TLS, where handshakes have a share of the time. It applies to bodies over 16 KiB. In plain HTTP the kernel takes a new connection's request at once, and it is owed its 429. |
| Leave a heavy sender unread for over a second. | Not built. It breaks the promise, and senders with a time-out of 2 s would connect anew. |

## Each change

| Change | Thousands for each CPU-second: without; with | Verdict |
|---|---|---|
| Once refusals exceed a tenth of the work, no request is passed over for being 0.1 s old | 64 KB: 146; 141, and 193; 231, and 250; 265. The first also had the peeking below. | **Kept.** Refusals fell by a quarter in each pair. On whole cores they fell from 2,500 a second to 1,500 to 1,900. |
| That, and the oldest of equally heavy senders first | On separate cores: 330; 322, and 400; 363 | Dropped. The fair queue's fading already does that. |
| A refused sender's next long body stays in the kernel, and only its head is peeked at, once in a tick | 320 KB: 137; 166, and 92; 103, and 203; 201 | **Kept.** By the samples, a refusal fell from about 100 µs to 57. |
| The same for short bodies (`experiments/short_bodies_peeked_at.patch`) | 64 KB: 197; 169, and 103; 92. 15 KB: 84; 74 | **Worse.** Two more system calls and their Python cost more than two copies. It did save a fifth of the memory. |
| Refused senders wait in a second batch, which the native pass serves and refuses oldest first (`experiments/refused_senders_oldest_first.patch`) | 64 KB: 336; 313 | Dropped. A refusal fell to 52 µs, but a light sender that had been refused once waited 2.3 s at the median in one run. Two more pairs were void, since their clusters did not run at the same time. |
| Under TLS, senders of bodies up to 16 KiB are turned away too | On a whole core, 9,000 senders of 15 KB saved 41% of what 1,500 did. With it, 4,500 on half a core got 82% for each CPU-second. | **Reverted.** Those two runs differ in more than the change, and the second overlapped its control only in part. Two later pairs showed no clear gain, and [most senders locked out](bugs/bug-1753-short-senders-locked-out.md). |
| Opening new connections gets half as long as accepting them took | 3,500 senders of 15 KB that connect in the overload: 89; 85, and 88; 77 | Dropped |

**My wrong guess** was that copies and cold caches were the cost, so that leaving bodies in the kernel would end it. They are under half of it, and Python's work for each connection took back what was saved.

**The cost:** in a lasting overload, a heavy sender's saved requests take up to 1.1 s.

## The final code

Each crowd ran beside a few senders on another core. All had an endless backlog, so "sent" says only how often they came back.

| Body | Senders | Thousands saved a second: crowd; few | Share | Times the capacity sent | Share before |
|---|---|---|---|---|---|
| 64 KB | 3,000 | 283; 375, and 295; 335 | **75**, 88% | 1.8, 2.0 | 69 to 85%, in four runs |
| 64 KB | 2,100 | 315; 342 | 92% | 1.4 | |
| 320 KB | 1,500 | 223; 272, and 232; 276 | **82, 84%** | 6.3, 6.1 | Not run beside a control |
| 64 KB, under TLS | 3,000 | 277; 312 | 89% | 1.4 | |

With four requests due each second, 2,100 ad servers offer five times this capacity. Under TLS, a third of the crowd's attempts timed out. A light sender waited 0.91 s at most, and was served normally within 0.8 s of the end.
The gain in plain HTTP with 64 KB is within the noise of these cores.

## A crowd that connects during the overload

This is the worst case that I found, and it is open ([bug 111](bugs/bug-111-timeout-storm.md)). A heavy client's new connections get little time while saving is slow, and each that is refused is closed. So it comes back, and is refused again.
With 3,000 senders of 15 KB on half a core, a run before these changes had 17,000 such refusals, and one after them 28,000. They saved 103 and 90 thousand for each CPU-second. One in which all had connected in time saved 222.

Opening such a connection once would be cheaper, if its sender keeps it. A flood's senders don't, and nothing in a first request says which it is. A client's record of keeping its connections could.

## Floods of connections

These are all runs of the history check's seed 11205, before and after the fix of [bug 1585](bugs/bug-1585-admitted-too-late.md). None lost an event or gave a wrong answer.

| Faults | Cores | Before | After |
|---|---|---|---|
| Floods of connections and events, and kills | Its own | Passed | Passed |
| The same, with the dropped change for new connections | Its own | | **Failed:** 968 unanswered and about 900 late 429s, [beside a node's new folds](bugs/bug-113-late-refusals.md#while-a-restarted-node-builds-its-folds) |
| Four floods of connections | Its own | Passed | **Failed:** 1,374 late 429s of up to 1.4 s, and none unanswered |
| The same, both at once | Its own | **Failed:** 22 unanswered, and about 815 late 429s | **Failed:** 8 late 429s, and none unanswered |
| The same, both at once. The second had the dropped change. | Shared | **Failed:** 10 unanswered | **Failed,** only since one flood's client was too starved to send anything |

**So the seed still doesn't pass reliably.** With the final code, no request of ten floods of connections went unanswered. What is left is bug 113. Both runs' late 429s came in a flood that fell on the issuing of invoices.
In the one that I looked into, the median 429 took 0.3 to 0.5 s, and the late ones came in two bursts of a second. That looks like one node stalling, and I did not trace it. [Bug 1820](bugs/bug-1820-overdue-crowd-was-accepted-slowly.md) later showed why such a stall could last.

## Live events beside a backlog

The tester's script ran three times on cores of its own, with the dropped change for new connections still in. The live senders' longest waits were **1.1**, 0.5 and 0.4 s, and none of their requests was refused. So the limit of 1 s was missed once.

## What a second reader tried

It found bugs [1751](bugs/bug-1751-unread-body-could-end-a-node.md) and [1753](bugs/bug-1753-short-senders-locked-out.md), and that [1585](bugs/bug-1585-admitted-too-late.md#what-is-left) is partly open. These held:

- Ten senders made 5,600 requests while the window opened and shut at random. They pipelined, cut heads and bodies, half-closed and reset. 344 bodies were decided unread.
  Every whole request that was waited for got its answer, saved events kept their order, and nothing refused was written.
- A token that is revoked while its body waits unread gets 401.
- In the model of one gateway, leaders that stalled for 5 or 10 s under up to 3,000 senders got none of them turned away.
- The history check's seed 17502 passed in plain HTTP, with floods of events, the largest bodies, a kill, a pause and a lack of memory.

## Counting the controls

A constant is an upper-case name at the top of a module that is given a number, or arithmetic. The files are those of [the table](../docs/architecture.md#controls-of-load), and for 0.6.0 also `http/newcomers.py` and `http/core_wait.py`, which are gone.

| Files; constants | 0.6.0 | Now |
|---|---|---|
| The rows from Level to Streams, without Budget | 27; 139 | 26; 130 |
| Budget | 2; 20 | 2; 22 |
| Slow machines: Pace, Grace, Balance and Placement | 5; 52 | 7; 70 |
| All | 34; 211 | 35; 222 |

The plan's 27 files are the first row. I could not reproduce its 163 constants. **So overload has slightly fewer, and all controls together have more.** This work removed two constants, and added a file with one. Bug 1753 has since brought one of the two back.

**Not built:**

- **One fair queue before each log's credit.** Such a queue must know how much to release to a log at once, which is `SurgeLimit`, and whose events are heavy, which is `Neighbours`. So I expect it to move both, and remove neither. Their tuning came from 24 machines.
- **One budget for handshakes and arrivals.** The limit on handshakes is what bounds a crowd's cost under TLS, so it has to stay far tighter than the other.
