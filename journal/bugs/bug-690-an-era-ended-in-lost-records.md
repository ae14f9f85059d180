# Bug 690: after `trust-disks`, a partition that had just been resized never took another step

**Found by** the simulator's story `--upsets trusting`, in 2 of its first 75 seeds. No window turned exact again, and the broken stripes were never replaced, so impressions were refused for good.
It was not tried on real nodes. It needs level 6, so no release has it.

**Cause.** A log that is two terms behind is dropped, and only its checkpoint stays. That may be ahead of the log's new end, and hold an `Opened` record's effect.
The old era must be archived exactly to that record. But a step can only end where an entry does, and one entry now covered all the lost positions.

**Fix.** The home goes back to just before the first such `Opened`, and forgets the later stripes' rounds. It has archived nothing of those.
From there it recovers as in [bug 391](bug-391-home-goes-back-before-a-resize.md), and gathers them again.

**Rejected, on paper.** Ending a step inside an entry: checkpoints, folds and the log's reads all assume otherwise. Moving the era's end: rounds on either side of it would change their era.

**Cost.** None beyond the recount that follows any such order.

**Test.** The four cases of `tests/simulator/test_lost_opening.py` fail without the fix.
