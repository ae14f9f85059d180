# Bug 963: a gateway without etcd hid a new sum from imports

- **Found by:** a model that wrote none of the code.
- **How it showed:** before an upgrade was finished, an import through such a gateway ended with exit 0, and a sum of 250 was 0.
- **Cause:** [the gateway asks its peers](bug-518-column-missed-its-sum.md) only at level 6. Below that, or if none answered, it gave its own outdated fields.
- **Fix:** below level 6 it asks up to six leaders for their epochs, by a message that earlier releases know. It answers 503 if they have a later one, or if nobody answers at any level. The import then tries another gateway.
- **What failed:** the first fix always refused below level 6, and I took that for a small cost. Another model showed that it stopped running pipes while etcd was down.
  It also drove imports to a gateway of 0.5.0, and so lost a sum that had been counted before.
  The same model then found three faults in the second fix. An import still turned from a 503 to a gateway of 0.5.0, and now stops instead. A cut-off machine's two nodes vouched for each other, so most of one log's replicas must answer.
  And a dead leader cost each part of a pipe 2 s, so a peer that fails is left alone for 10 s. That pipe then took under 6 s in four runs, and over 25 s in one beside twelve other clusters, which was not traced.
  A slow peer may have been left alone although it was needed. After a 503, all are now asked again.
- **Cost:** those calls, while the store is silent. With an ingest token, an import stops if only gateways of 0.5.0 answer and another is frozen, since that may be the upgraded one. Leaders don't name an epoch that is only staged, so its sum counts as declared after the import.
- **Test:** the last two in `tests/loading/test_measured_columns.py`.
