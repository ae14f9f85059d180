# Bug 951: a consumer that waits out a restore drops a summed key

- **Found by:** a model that wrote none of the code, following the runbook on real processes.
- **How it showed:** with `consume --drop-unmapped` and a sum that was newer than the backup, 2,000 impressions at 2 summed to 2,000. The rewind's whole events were duplicates.
- **Cause:** each answer of the cluster replaced the fields that a consumer or a pipe knew. A restored cluster names none of the later ones until their replay is repeated.
- **Fix:** answers only add fields. The finder's script now gives 4,000.
- **Not covered:** a process that starts between the restore and the repeated replay has never heard of the field. The runbook now says to start none then.
- **What failed:** at first a remembered sum still rejected rows. Another model cancelled a mistaken one, and its pipe rejected every row from then on. Such amounts now pass unchanged. A third model showed that this must go by type too, since two sums can share a field.
- **Cost:** after a replay is cancelled, a running consumer still keeps its keys.
- **Test:** `tests/loading/test_remembered_fields.py`.
- **Since 0.7.0:** a restore [copies the later sums](../restoring-later-orders.md), so a consumer that starts after it hears of their fields. Test: `tests/backup/test_later_sums.py`.
- **Later:** replaced by [flags that say what columns hold](../flags-say-what-columns-hold.md), with its tests.
