# A staged replay's copies, and orders that can't cover their range (bugs 1004 to 1006)

All three were found by models that wrote none of the code.

## 1004: a restart lost a staged credit

A credit of 900.00 became 0.00 after one clean restart. Two sound ideas had met. A previewed replay's first blocks are *drafts* with one copy, since they can be counted again
(`cost-of-files.md`). Later, staged counts were allowed to outlast their raw records. A draft below the floor can't be counted again, and the code for a silent holder then proposed `Forgo`.

| Option | Verdict |
|---|---|
| Delete drafts | The simplest. But they save 4% of the nodes' CPU beside a replay (7,896 against 8,253 ns an event, from `cost-of-files.md`; not measured again), and stored logs have drafts, whose handling would have had to stay. |
| Copy a draft once its raw records have expired | Leaves a time with one copy of data that can't be replaced. |
| Copy it when they are due to expire, and let expiry wait | Chosen. Two machines are required, as for publishing an archive, and repair adds the third. |

The leader's wait has a race: a round's last `Staged` can come between planning an `Expire` and applying it. So from level 7 the record has no effect above a block with one holder.

No program proposes `Forgo` any more. A staged block of expired minutes is an absent file like any other: status names it, the replay waits, and `accept-loss` is the only way to give it up.
That also covers the drafts which an earlier release left below the floor.

Expiry waits for those copies without a time limit. A limit would bring the loss back, and cancelling the epoch ends the wait.

## 1005: a rollback left expired minutes blocked

`undo.reach` clamped its start to the floor. An undo without `replay_from` is now refused if an undone epoch governed minutes whose counts outlast their raw records. Where counts expire with
the raw records and there are no invoices, nothing is left to be wrong, so the undo is taken. A warning was rejected, since scripts read only the exit status.

The floor itself is a poor suggestion for `--from`, since it trails retention and would be refused as too old. The error suggests a time ten minutes inside retention.

## 1006: a preview of 0.00 for a credit of 0.80

Each line's change was rounded, and then added up. Pricing as invoices do would need every period's totals before and after, and the periods that are not yet billed are unknown.
So leaders send the unrounded amount, and the total is rounded once.

## Interrupted orders

`kestrel replay --from --yes` activates only after it has fetched the preview, so an interrupt left the epoch staged, and the next order said "let it finish". Cancelling on Ctrl-C would throw away hours of
recounting, and activating can't be taken back. Neither would help after a kill. So both messages now say that the epoch waits for a decision, and name the commands. The new `kestrel measure --yes` activates in the order itself.

Tests: `tests/node/test_drafts.py`, `tests/simulator/test_returning_files.py`, `tests/timeline/test_expiring_replays.py`, `tests/measures/test_outlasting.py` and `test_declaring.py`.
