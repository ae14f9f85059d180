# Bug 963: a gateway without etcd hid a new sum from imports

- **Found by:** a model that wrote none of the code.
- **How it showed:** before an upgrade was finished, an import through such a gateway ended with exit 0, and a sum of 250 was 0.
- **Cause:** [the gateway asks its peers](bug-518-column-missed-its-sum.md) only at level 6. Below that, or if none answered, it gave its own outdated fields.
- **Fix:** it answers 503 unless the store or another node has answered, and the import tries another gateway.
- **Cost:** while etcd is down during an unfinished upgrade, an import can't start through an upgraded gateway.
- **Test:** the last one in `tests/loading/test_measured_columns.py`.
