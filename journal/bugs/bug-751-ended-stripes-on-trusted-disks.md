# Bug 751: `trust-disks` dropped the logs of stripes that had ended

**Found by** a model that wrote none of the code. Two disks went back to before a resize, and the third was lost. None of the 100 events that those disks held was counted, in 2 runs of 2.
The time in status did cover them, and their cursors and receipts got errors.

**Cause.** Nodes deleted a stripe's log on the word of the published layout. That word rests on the home's records, and outlives them if they are lost.

**Fix.** The layout only stops a stripe. Before a node deletes the log, it asks the home's leader what became of it (`stripes/ending.py`).

| The home | The node |
|---|---|
| Ended it in good order, or never opened it and has lost nothing | Deletes the log. |
| Still lists it | Waits. |
| Ended it as broken | First sends again the entries that the home calls lost, or never archived. |
| Has lost records, and doesn't know it | First sends all its events again. |

The events go to the partition's present logs as any resend does, once all broken stripes are replaced. So they get new positions, and the usual rule for duplicates makes them count once.
No record is new, and the home waits for nothing, so this can't stop a partition. While events are refused, the log stays and the node raises an alarm.

**A wrong guess.** This was first put aside since, without a route, nothing says which entries were committed. That doesn't matter: an entry that was written and not committed
was answered as unconfirmed, so it may count.

**Rejected, on paper:** reviving such stripes. That an ended stripe never returns is what lets nodes, the coordinator and a recovery of the store forget it.

**Cost.** One call for each replica of an ended stripe, whose log stays while the home has no leader. After a loss, each replica sends its own copy, so the raw log gets up to two duplicates of each event.
Events whose windows have closed arrive as amendments. Their old receipts and cursors still get errors. It needs level 6: below that, logs are deleted as before.

**Test.** `tests/simulator/test_ended_stripes.py`. Its story with crashes, cuts and resizes during the resend passed 60 seeds of 60. The finder's script counted 0 of 100 before the fix, and 100 of 100 with it.
