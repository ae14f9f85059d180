# Bugs 1570-1574: a second look at steps, moves and two earlier fixes

**Found by** a model that wrote none of the code. Each has a test that fails without its fix.

## 1570: a paused move held up repairs and drains

Under load a move pauses on the node that takes it, and the leader waited until the call timed out. That takes 30 s, and 2 s more for each MiB: 35 minutes for a full archive.
Meanwhile the file was not repaired if a holder was lost, and no drain could copy to that node. [Bug 1520's fix](bug-1520-a-drain-waited-for-the-load-to-end.md) missed this, since its test began with no move under way.

The leader now stops waiting for a move once one of its files lacks a copy, or a holder drains. During a drain all of the partition's moves go at the pace of repairs.
Putting a drain's files into the queue of repairs was rejected on paper: a real repair would wait behind a whole disk.

## 1571: a stripe's blocks made a sound cluster look degraded

This is one cause of the recoveries of 43 to 91 s in [the scaled history check](../even-disks.md#on-real-nodes). A large step's third copy has 10 s to arrive, but that held only for files with exactly one taker.
A stripe's blocks of late counts go on to the home's replicas, so they often have two or three. `cluster wait` needs a moment at which no partition is degraded, and seldom found one.

In a repeat of seed 1522, at a load of 80 to 210 on 16 cores, one recovery did not end within 150 s. Of 76 missing copies that were sampled in its first three minutes, 68 were such blocks.

With the fix, at a load of about 90, that seed's `cluster wait` passed 75 s after the kill, and never reported a degraded partition. The rest of that time was not traced.
The run still failed `recovery`, for a second cause: a return to one log [waits until steps keep up](../../docs/stripes.md), and the patch's tiny, delayed steps did not. It came 13 s after the load had ended.

`/healthz` still fails for a moment whenever a stripe's block is on its way to that node, as it did before.

## 1572: confirming took silence for an answer

The fix of [bug 1386](../marks-and-restores-checked.md) asked each partition whether it still had the orders that had ended. One that did not answer, as just after `trust-disks`, counted as having them.
So its invoices could be released before it had replayed. `POST /v1/confirm` now gets 503 then, unless no epoch was ever activated.

## 1573: bug 1460, without a merge

[That fix](bug-1460-expired-records-made-up-the-number.md) doubted the number of records only for merged archives. But a step that takes up deferred records also writes an archive that spans an earlier one's positions.
In the test, an expired record came back in place of a billable one, without a mark. Now no archive that lies across the retention floor is proved whole by its number.

Descendants that name such an archive still bring it back, now without its expired records. One older test had expected an expired record back, and now expects exactly the unexpired ones.

## 1574: a paced copy made a node count as late

Found by a test that failed once in CI. A node that refused or delayed a merge's paced copy was not waited for in the next step either, so that step's files were published with two copies.
Only urgent copies count again, as they did before steps overlapped.

## What held

| Check | Result |
|---|---|
| The plain history check, unpatched, seed 1570 | Passed |
| Scaled, spread, seeds 1522 (with the fix of 1571) and 1571: about 1,400 steps begun early | No wrong answer. Both failed `recovery`, since a return to one log waited for the load to end. So they met only a kill, killed workers and a new node, and no drain. |
| Scaled, seed 1522, before that fix, at a load of up to 210 | It also failed `completion` and `substance`: its steps had nearly stopped. |
| Scaled, not spread, seed 1572: three drains, two lost machines, three emptied disks, flipped bits thrice; 141 moves, 649 steps begun early | Passed |
| `overlapping`, seeds 15700 to 15752 | Passed, 15703 after the change below |
| `tests/slowpath/test_writing_ahead.py`, 100 seeds | Each record was archived once, with the right verdict. It catches a `covers` that ignores closings, but not one that ignores `through`. |

## Three tests that were wrong

| Test | Why it failed | Change |
|---|---|---|
| Fleet seed 112: "a file has surplus copies" | Two leaders' spot checks fetched small archives in turn, a minute apart, and each copy was collected 70 to 80 s later. So there was never a moment without one. | At the deadline only, copies that a reader fetched in the last 100 s are allowed. |
| `overlapping` seed 15703: "no progress after healing" | Each step of a retiring era was delayed by up to 10 s, also after healing. With steps of three events that made minutes, and they were published steadily. | That delay ends with the other faults. |
| The deposed leader's feed | It looked for the planted bug in 40 seeds, but ran the sound code in the first only. | The sound code runs in every seed up to the one that catches the bug. |
