# Bug 2460: the journal in a former bucket dropped an expired order within its week

## Who found it

A model that wrote none of the code read it in the fix of bug 2230. No release has it.

## How it showed

In the simulator, a cut emptied an order, and the cluster moved to another bucket a day later. The whole order was then in neither bucket, so a restore could not have undone the cut.

## Cause

The former journal dropped an order as soon as the present one had only its stub. That normally takes a week. But a journal that begins after the cut never has more than the stub.

## Fix

The former journal keeps the order, and the lists that it names, until the present one has had the stub for a week.

## What it cost

Such an order and its lists stay for a week from the move, which can be up to two weeks from the cut.

## Test

`test_a_former_bucket_keeps_an_order_for_a_week_after_a_cut_that_came_before_the_move`, in `tests/backup/test_simulated.py`. It has no long list.
