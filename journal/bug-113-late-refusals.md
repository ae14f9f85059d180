# Bug 113: refusals come late, and the history check passed a silent gateway

**Status:** the check is fixed. Refusals still come late, and seeds 11201, 11205 and 11301 fail.

## Who found it

A model that tested the part "overload".

## How it showed

Seed 11205 had 81 late refusals, and 889 when it was run again on a busy machine.

## Cause

New connections stood in the kernel's queue ([bug 111](bug-111-timeout-storm.md)). Three kinds of lateness remain:

- With three nodes on one core, a flood of connections takes up to 1.3 s to refuse for a moment, and some admitted requests outlast its
  2 s of patience.
- Up to 18 in a flood of events take 1.0 to 1.2 s. The cause is not established. A leader may refuse what its gateway has admitted late.
- A long read that was let wait is refused after up to 5 s (`workers/fair.py`).

## Fix

The check fails a steady flood if over 1% of its requests get no answer, with a silence of over a second by the client's kernel. Without
TLS, attempts to connect count too. For the system, see bug 111. Every run since, on four cores of a busy machine:

| Seed | Violations, all of `quick refusals` | |
|---|---|---|
| 11205 | 271; 441 | Nearly all in one of three floods of connections. In the second run it left 416 of 26,176 unanswered. |
| 11201 | 900 | Mostly long reads. Its flood of connections left 370 of 22,489 unanswered. Other tests shared its cores. |
| 11301 | 670 | Long reads, and one flood of connections with 47 of 160 unanswered |

None of their floods caused a takeover, and no count was wrong.

## Test

`tests/history_check/test_floods.py` covers the check. `tests/known_bugs/test_113_late_refusals.py` is expected to fail: 27 of its 35 requests were
late before, and 6 to 13 are now.

## Options and wrong guesses

- Refusing after 0.3 or 0.35 s while events are shed failed the simulator: pipelining senders then saved under 90% of capacity.
- Giving refusals all of the core would leave none for serving, and so bring back bug 111. It was not tried.
- Left to try: accept and refuse in one native pass. System calls were about a fifth of a node's time, and the listener's work over half.

## Cost

See bug 111.
