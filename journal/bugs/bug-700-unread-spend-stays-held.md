# Bug 700: unread answers of spend made invoices fail for 30 s

**Status:** fixed. CI found it: in `test_a_client_may_hang_up_at_any_moment`, a GET of a large invoice got 503.
Cut to its first six requests, that test then failed in 2 runs of about 43.

## Cause

A leader holds the pieces of a large answer until the gateway fetches or drops them, or for 30 s. All of billing shares 256 MiB for that.
A gateway dropped a partition's spend only if it had begun to fetch it. It left the pieces behind:

- if the client went before that partition's turn, which includes every client that had hung up before the answer began;
- if it asked again for a fresher answer, which needs no fault at all;
- if the request ended while it waited for another partition.

The test's seven hung-up requests for spend left 7 × 29 MB. With an eighth, three invoices of 15 MB no longer fit.

## Fix

A request for spend registers each answer as it comes, and drops them all when it ends, however it ends. That costs a message or two for each answer of over 1 MiB.

A read of counts that is refused for its cursor left its pieces too, and now drops them.

That left a reply that is on its way when its call is given up, and those of a gateway that dies. Only the leader knows of them.
It already heard when a call was given up or a connection ended, so each answer now remembers its caller (`net/callers.py`).
One whose caller has left is dropped as soon as its room is needed. Dropping it at once would cut a download whose gateway had only lost a connection.
This costs one small object for each call between nodes; not timed.

## Wrong guesses

The test showed only "50", and the log had a new plan for the partition. That plan came from the kill in the test before.
I suspected a handover, the signal that stops a job, and a stall of the machine. About 1,100 such GETs, 62 handovers and 51 pauses of the leader gave no such 503.
They did turn up bugs [701](bug-701-large-rates-in-the-dashboards-worker.md) and [702](bug-702-stop-in-a-finalizer.md). The test now shows the problem's text.

## Test

`tests/billing/test_unread_spend.py` and `tests/billing/test_unread_replies.py`
