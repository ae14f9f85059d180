# Bug 950: after a restore, senders delete the events of a type that is newer than the backup

- **Found by:** a model that wrote none of the code, following the runbook on real processes.
- **How it showed:** a sender queued 1,000 conversions and 1,000 clicks during the outage. After the restore the cluster had no conversion, and the queue was empty.
- **Cause:** the cluster opened with the backup's types, and `cluster set` is refused until it opens. So no order of steps was safe.
- **Fix:** the restore adds types before it opens the cluster: those in the backed-up cluster's namespace, if this etcd still has it, and those of `restore --add-type`. They follow the backup's, in one ordinary change of the settings, so no type changes its place. A bad name or too many leave the cluster closed, and the command can be repeated.
- **Not built:**
  - Answering 429 to every unknown type for some time after a restore. It would cover a forgotten type, if the operator noticed in time. But by the code, one misspelt event would then hold up its advertiser in `consume`, and all traffic of a shipper that repeats whole bodies, also in clusters that never added a type.
  - Allowing `cluster set --add-type` in a closed cluster. The names would be stored before the backup's are known, and more than 14 together would leave a restore that can't end.
  - Reading the types of earlier restores too. A drill's types would pass into production for good.
- **What failed:** the first test changed the old cluster's lateness, and started the new one without it. Two later runs could not bind their ports: they had their own `TMPDIR`, where the tests keep the locks on ports, while other tests ran beside them.
- **Still open:** if the old namespace is gone, as it is without etcd, and the operator doesn't name the type, its events are rejected until `cluster set`. The finder's script does just that. It passes once its restore has `--add-type`, as the runbook now says.
- **Cost:** one flag, and one field in each of two messages of the restore.
- **Closed in 0.7.0:** unknown types are refused [until the restore is confirmed](../restoring-later-orders.md).
- **Tests:** `tests/backup/test_later_types.py`.
