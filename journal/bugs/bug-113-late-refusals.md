# Bug 113: refusals come late, and the history check passed a silent gateway

**Status:** partly fixed. All three seeds still failed their last run, each in one flood: see [the second attempt](#a-second-attempt). The latest runs are in [bug 1820](bug-1820-overdue-crowd-was-accepted-slowly.md#the-unchanged-check).

## Who found it

A model that tested the part "overload".

## How it showed

Seed 11205 had 81 late refusals, and 889 when it was run again on a busy machine.

## Cause

1. New connections stood in the kernel's queue ([bug 111](bug-111-timeout-storm.md)).
2. The parser takes the newest first, but events were refused in the order of parsing. An old request waited for a new one's half second.
3. In a flood of connections a node admitted until an iteration of its loop took 0.2 to 0.3 s. Saving takes five or six, so over 2 s.
4. Long reads were admitted by the speed of an idle `scan` worker, which at niceness 8 then fell to three jobs a second. They were
   refused after up to 5 s.
5. A request's wait in a TLS relay is unknown, and so was its wait for the parser.

## Fix

- Events are refused in order of arrival. A slow loop begins to refuse up to 0.25 s earlier.
- While an overloaded node needs over 0.4 s to save, it takes one new request of heavy clients in each iteration.
- A gateway refuses long reads itself once a leader has refused one (`serving/throttle.py`). A crowd may expect to wait only 0.5 s.
  A read that is too old for a timely 429 is served, unless it has waited 6 s. The `scan` worker has niceness 2.
- The check allows one request in 10,000 without an answer, where it allowed 1%. It judges an attempt to connect by whether the kernel
  repeated it. In one flood it had counted 825 as unanswered while no 429 took over 0.71 s; by the kernel's word none has been since.

Every run of the three commands, each on four cores of a busy machine, when the check still allowed 1%:

| Seed | Violations before | While fixing | Last run |
|---|---|---|---|
| 11205 | 1, beside other tests | 29; 495; 119 | Passed, with no request unanswered |
| 11201 | Not run again; 900 earlier | 58 | 7 long reads, refused after 8.5 s. One more had no answer in 10 s. |
| 11301 | Over 800, beside other tests | 579; 179; 61 | 201, nearly all long reads. One flood of connections left 34 of 109 unanswered. |

No count was wrong. What remains:

- The long reads of a flood's first second can wait 8.5 s. Under TLS so can those that a starved serving process saw too late.
- A stall of the node makes its waiting refusals late. One was traced, to a garbage collection of 0.28 s.
- Under TLS, a flood of connections can see a second's silence, and a wait in the relay still adds to a refusal's.

## Test

`tests/gateway/test_refusal_order.py` and `test_arrivals.py`, `tests/serving/test_throttle.py`, `tests/node/test_fair.py` and
`tests/history_check/test_floods.py`. `tests/known_bugs/test_113_late_refusals.py` is expected to fail: 10 of its 35 requests were late.

## Options and wrong guesses

- Refusing after 0.3 or 0.35 s while events are shed failed the simulator: pipelining senders then saved under 90% of capacity.
- Throttling reads alone left the worker starved, since the flood's refusals took the CPU instead. Niceness 2 without holding back
  quick reads left 329 violations in three floods, against 70 with it.
- Left to try: accept and refuse in one native pass, and collect garbage in smaller steps.

## Cost

An advertiser with over 16 long reads at once gets 429 sooner. On a full core an export takes up to two fifths from its node, where it
took a seventh, by the scheduler's weights. Live senders that share a flood's token are refused with it. None of this was timed.

The runs above had a last resort of 8.5 s. On a busy machine that left 35 of 900 reads of bug 114's test without an answer in 10 s, so it
is 6 s now. The three seeds were not run again after that, nor after bugs 293 and 294.

## A second attempt

Each kind of late answer was traced in the record, and in a build that logged the loop's iterations.

| Cause | Change |
|---|---|
| A starved node admitted hundreds of new connections before their lateness showed, and then took 2 s to save. | The window counts parsed requests. A heavy token gets what the node answers in 0.3 s, and at least 32. |
| Bursts of 1,000 lay untouched for 0.5 s, and then took longer than that to refuse. | Requests that are held back are refused after 0.25 s, for up to 0.1 s of each iteration. |
| A slow client's connection came before its request, and so was set up, parsed and torn down only to be refused. | In overload the kernel keeps it for 3 s, not 1. |
| A collection of young objects stalled a node for up to 0.3 s. | They are collected at 10,000 objects, not 50,000. |
| Of three nodes on one core, one called itself slow, and its partitions moved in mid-flood. By the code, peers with just over a third of the core reported no wait. | Peers report their wait whether or not they are fed. |
| Overdue long reads queued for 6 s, at 0.1 to 0.4 s for each turn. | Equal ones share an answer (`serving/sharing.py`), and the gateway lets them through for that. A relay is assumed to take 0.25 s. |
| A flood of handshakes began at full speed, and its few requests were admitted as light. | See [bug 112](bug-112-tls-connection-flood.md). |

Every full run, on 4 to 8 cores of a busy machine, as violations of quick refusals. No count was wrong, and only the first run of 11201 had a takeover in a flood.

| Seed | Before | While fixing | Last run |
|---|---|---|---|
| 11201 | 1,096 | | 42 long reads, refused after 6 to 8 s. It ran before the last changes to handshakes and pools. |
| 11205 | 554 | 343 | No late 429. In the third flood of connections, 23 of 19,814 requests had no answer in 2 s. |
| 11301 | 131 | 518; 1 | One 429 for a long read, after 1.5 s. |

What remains:

- The check's own load can fill the one core that a flood of connections leaves to three nodes. Under TLS, with one client for each gateway in
  place of the flood, saving took up to 1.4 s. In the last run of 11205 it took 0.5 s before the flood's first request. A request that is admitted then can
  outlast its client. Left to try: hold back a heavy token as soon as saving is slow, before the level of overload has risen.
- A starved leader can need over 6 s for a round of long reads, as each turn spans several iterations of its loop. Reads that all differ gain nothing from
  sharing. Left to try: send the `scan` worker its next job ahead.
- The waits in a TLS relay are still only assumed.

Letting all overdue reads past a stuck one was worse: quick ones then slowed the leader's loop, and 82 were refused late in one flood.

The new tests are `tests/serving/test_sharing.py`, and the last ones of `test_arrivals.py`, `test_listener.py` and `tests/control/test_slowness.py`.
`test_113_late_refusals.py` had 31 and 8 of 35 requests late, against 32 and 31.

It costs throughput in a flood of connections: a swamped cluster saved 900 to 8,800 of a flood's requests, where it had saved 1,500 to 9,300, and refuses the others.
In overload a connection that sends nothing is seen after 3 s.

[Bug 342](bug-342-storm-below-capacity.md) later loosened both limits on small requests.

The latest measurements, and today's design, are in [floods](../floods.md).

## While a restarted node builds its folds

Seed 11205 failed once on cores of its own, with 968 of a flood's 32,167 requests unanswered and about 900 late 429s. That run had [a change that was then dropped](../cheap-refusals.md#each-change), which gave new connections more time.

The flood came half a minute after two kills. One node built a fold of 3.1 million ids in 3.6 s, and nearly all the unanswered requests were sent in those seconds. Most were never counted, so they had waited in a kernel's queue.
That is only a coincidence in time, and no proof.

**Left to try:** a replica that is only planned to lead counts as awaited (`Shard.fold_is_awaited`), and then folds 4 MiB at a time on the loop. It need not hurry while its own node is overloaded and another leads.
Those slices alone can raise the level of overload, so such a rule could slow every restart, and needs timing.
