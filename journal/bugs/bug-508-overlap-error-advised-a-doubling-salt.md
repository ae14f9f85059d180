# Bug 508: the error for an overlap advised a salt that doubled a log

- **Found by:** a model that wrote none of the code.
- **How it showed:** 0.4.0 had imported two servers' logs. After the upgrade the second was refused for overlapping the first,
  with advice to add a salt. With it, every row counted again.
- **Cause:** overlaps were checked before the question about the upgrade was asked, and a salt answers that question too.
- **Fix:** that question comes first. For any file with events from before the upgrade, salted or not, the other errors advise a
  salt only for rows that were never imported.
- **Cost:** nothing.
- **Test:** `tests/loading/test_source_registry.py`.
