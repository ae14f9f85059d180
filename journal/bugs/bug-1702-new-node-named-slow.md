# Bug 1702: a new node that is slow for a moment is named slow for 80 s

**Fixed in 0.8.0.** That run ended before its totals were checked. It is of the kind of [bug 1763](bug-1763-a-full-log-still-moves.md).

## How it showed

`test_a_new_node_gets_work_and_a_drained_one_can_be_removed` waited 60 s for a healthy status, once, on spread partitions and a crowded machine.

## Cause

By the logs, the new node took the lead of four logs while it built 15 folds. It lost time, and handed all four on within 2 s. That is a failed trial, and a node reports itself slow for as long as one counts, which by the code is 80 s.
The status itself was not recorded. A trial probably should not count while the node is still building folds.

## Fix

With [one decider for leaders](../one-decider-for-leaders.md) there are no trials. A node is named slow for 10 s after a handover, and its own folds cause none.

## Test

`test_a_node_that_lost_time_while_it_built_a_fold_is_soon_trusted_again` provokes it in the simulated fleet. It allows the notice that a node gets no log to lead for now. The test of real nodes is as strict as at first.
