# Bug 113: refusals come late, and the history check passed a silent gateway

**Status:** partly fixed. Seed 11205 has passed once. Seeds 11201 and 11301 still fail.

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
