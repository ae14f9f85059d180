# Bug 2472: after a return to old snapshots, billed events were still refunded

- **Found by** a model that wrote none of the code, in the fix of [bug 2226](bug-2226-snapshots-ignore-newer-journal.md). No release has that fix.
- **How it showed:** a day was invoiced at 500.00, and all disks and the metadata store went back to snapshots that were ten minutes old. The next, empty day was invoiced at -400.00. With newer snapshots it was 0.00.
- **Cause:** the leader finds the return as it takes over. After a long pause, log time is then still the snapshot's. The record took that time, so the invoices that came back from the journal all seemed to be from after the return. [Bug 2471](bug-2471-lost-minutes-unmarked-after-a-long-pause.md) is the same mistake.
- **Fix:** `WentBack` carries the latest that the time can be, by the replicas' clocks. Both records get that from one function.
- **Cost:** if the clocks are far ahead at that moment, later invoices also count as possibly harmed. Their periods then stay as billed when events are missing, which is the safe side.
- **Test:** `test_billed_events_are_not_refunded_after_a_return_to_snapshots[700]` in `tests/backup/test_gaps.py`. Without the fix it gives -400.00. The first test had no pause, which is why it passed.
