# Bug 403: an invoice waits on a closed replica, and holds up the advertiser's books

## How it shows

At `dd87fd98`, `python -m tests.simulator --spread --seed 40066` failed: on the healed cluster, repeating an invoice took 6.2 s, where 2.5 s are allowed. No answer was wrong.
Later commits gave that seed another history, in which it passed, but they still had the bug. It needs no stripes.

## Cause

| Second | Event |
|---|---|
| 67.9 | A request for an invoice takes the advertiser's lock on n2, and waits for deferred late events. |
| 72.9 | n2's log is damaged. It closes that replica, and opens a new one, which later leads. |
| 101.7 | The next request waits for the lock. |
| 107.9 | The first wait reaches its limit of 40 s, and the second request is answered. |

`await_deferred` watched the closed replica's timeline, which never changes again. The lock belongs to the node, so it outlived the replica.
Audits and breakdowns use the same wait. By reading, a preview repeated it without end.

## Fix

The wait raises `NotLeader` once its replica no longer leads.

## Test

`tests/simulator/test_deferred_waits.py`.
