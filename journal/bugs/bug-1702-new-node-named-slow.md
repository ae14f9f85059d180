# Bug 1702: a new node that is slow for a moment is named slow for 80 s

**Open.** That run ended before its totals were checked. It is of the kind of [bug 1763](bug-1763-a-full-log-still-moves.md).

## How it showed

`test_a_new_node_gets_work_and_a_drained_one_can_be_removed` waited 60 s for a healthy status, once, on spread partitions and a crowded machine.

## Cause

By the logs, the new node took the lead of four logs while it built 15 folds. It lost time, and handed all four on within 2 s. That is a failed trial, and a node reports itself slow for as long as one counts, which by the code is 80 s.
The status itself was not recorded. A trial probably should not count while the node is still building folds.

## Test

If its only warnings name that node's processor, the test waits a minute longer for health, runs all its checks, and then counts as an expected failure. A test in `tests/known_bugs` provokes the bug in the simulated fleet.

A fix is part of [a patch that does not ship](bug-1763-a-full-log-still-moves.md#a-fix-that-does-not-ship).
