# Bug 1470: senders with one request in flight fall behind beside busy loops

**Open.** It costs time, and no answer was wrong. The runs on real nodes are in [lost time](../lost-time.md).

## Cause

An ad server has 250 ms for each request, and catches up only by as much as its answers are quicker than that. After a stall all come back at once, and pass each stage together while the other stages idle.
[Smaller turns](../live-before-backlogs.md#catching-up-after-a-pause) mend that, but cost a quarter of the capacity when CPU is short.

## Test

`tests/known_bugs/test_1470_senders_catch_up_slowly.py` stalls saving for 1 s, in the model of one gateway that is 60% busy. The spare time could drain that backlog in 1.5 s, and it takes 3.3 s.
The test covers only the slow draining. It has no slow machine, and no senders that return to a gateway.
