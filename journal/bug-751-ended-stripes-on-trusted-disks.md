# Bug 751: `trust-disks` drops the logs of stripes that have ended (open)

**Found by** a model that wrote none of the code. Two disks went back to before a resize, and the third was lost. None of the 100 events that those disks held was counted, in 2 runs of 2.
The time in status did cover them, and their cursors and receipts get errors.

**Cause.** The published layout says that their stripes have ended. So their routes and witnesses are gone, nodes delete their logs within 5 s of starting, and the home calls their unarchived events lost.

**No fix was built.** These were weighed on paper:

| Option | Why not |
|---|---|
| Revive such stripes | That an ended stripe never returns is what lets nodes, the coordinator and a recovery of the store forget it. Nothing would say who its replicas were, or which copy is the newest. |
| Keep such logs, and send their events through the home again | Without a route, nothing says which entries were committed. It also needs a rule for when those logs may go, since they hold users' addresses. This is the more promising one. |

Until then, have ad servers send again from the time that status names.

**Test.** `tests/known_bugs/test_751_ended_stripes_on_trusted_disks.py` is expected to fail.
