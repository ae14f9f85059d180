# An epoch that 0.2.0 staged can lift newer rules

- **Status:** open. No fix has been tried yet.
- **Found by** a model that read the docs, the journal and the code.
- **How it shows:** Across the upgrade from 0.2.0, activating an epoch that was staged before can lift newer rules, and
  `consume --make-ids` counts twice what both releases read.
- **Suspected cause:** 0.2.0's orders don't record the rules that they were made from, and its ids for Kafka's messages
  were made differently.
- **Test:** `tests/known_bugs/test_084_upgrade_from_0_2.py`, expected to fail. It covers the staged epoch, whose order
  it rewrites as 0.2.0 stored it. The ids have no test.
